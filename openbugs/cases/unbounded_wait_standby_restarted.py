"""A tenant waits without bound when its writer is gone and a standby has restarted."""

import time

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    c.await_standbys(t)
    time.sleep(2)  # the commit is on all three disks
    c.kill(*c.workers[: 1 if w.control else 2])
    assert w.control or c.workers[1].starts()
    read = t.insist("SELECT count(*) FROM t", via=2, seconds=25)
    return read.good, f"with both standbys running on their own disks, for 25 s a read got {read}"
