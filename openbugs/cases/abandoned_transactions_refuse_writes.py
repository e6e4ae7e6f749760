"""In the midst of many abandoned transactions, a live one gets 429."""

import time

from rig import Stream, Verdict, World, background


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")

    def abandon(count: int) -> None:
        for _ in range(count):
            background(lambda: Stream(t).sql("BEGIN IMMEDIATE"))
        time.sleep(0.5)

    abandon(1 if w.control else 10)
    live = background(lambda: Stream(t).sql("BEGIN IMMEDIATE"))
    time.sleep(0.5)
    abandon(0 if w.control else 50)
    begin = live.result()
    return begin.good, f"after {begin.seconds:.0f} s, a BEGIN IMMEDIATE got {begin}"
