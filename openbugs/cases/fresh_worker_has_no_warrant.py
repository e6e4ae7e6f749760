"""Storage goes down just after a worker has restarted and got ready. The control waits for 5 s in between."""

import time

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster("--idle-after", "1h")
    t = cluster.tenant("acme", "CREATE TABLE t(x)", on=1)
    time.sleep(5)
    cluster.kill(cluster.workers[0])
    assert cluster.workers[0].starts()
    time.sleep(5 if w.control else 0)
    before = t.sql("INSERT INTO t VALUES (1)")
    assert before.good, before
    cluster.kill(*cluster.stores)
    time.sleep(38)
    got, other = t.sql("INSERT INTO t VALUES (1)"), t.sql("INSERT INTO t VALUES (1)", via=2)
    return got.good, f"through the restarted worker: {got}; through another: {other}"
