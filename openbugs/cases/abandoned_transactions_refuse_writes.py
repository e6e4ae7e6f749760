"""In the midst of many abandoned transactions, a live one gets 429."""

import time

from rig import Stream, Verdict, World, background

SYMPTOM = r"got 429 .*waited too long for its turn to write"


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")

    def abandon(count: int) -> None:
        for _ in range(count):
            background(lambda: Stream(t).sql("BEGIN IMMEDIATE"))

    # All must queue in the 5 s for which the first keeps the turn. The pauses put them in order, with time to spare.
    Stream(t).do("BEGIN IMMEDIATE")
    abandon(0 if w.control else 10)
    time.sleep(1)
    live = background(lambda: Stream(t).sql("BEGIN IMMEDIATE"))
    time.sleep(1)
    abandon(0 if w.control else 50)
    begin = live.result()
    assert begin.good or begin.status == 429, begin
    return begin.good, f"after {begin.seconds:.0f} s, a BEGIN IMMEDIATE got {begin}"
