"""A report whose writer dies late in its run gets 504, though the next writer could run it."""

import time

from rig import Verdict, World, background
from rig.hrana import series


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)

    def report(count: float) -> str:
        return f"{series(count)} SELECT count(*) FROM n"

    began = time.monotonic()
    t.do(report(5e6))
    rows = 5e6 * 16 / (time.monotonic() - began)  # for about 16 s
    reply = background(lambda: t.sql(report(rows), via=1, timeout=90))
    time.sleep(2 if w.control else 9)
    c.kill(c.workers[0])
    return reply.result().status not in (503, 504), f"the report got {reply.result()}"
