"""The status says redundant while a tenant's standbys can't reach each other."""

import time

from rig import Verdict, World, until
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    if not w.control:
        cut([c.workers[1]], [c.workers[2]])
    time.sleep(15)
    t.do("INSERT INTO t VALUES (1)")
    if not until(lambda: c.status()["redundant"], 5):
        return True, c.told()
    c.kill(c.workers[0])
    read = t.insist("SELECT count(*) FROM t", via=1, seconds=15)
    return read.good, f"the status said redundant, and with the writer killed a read got {read}"
