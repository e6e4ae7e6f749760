"""The status says redundant while a store's disk hangs."""

import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    cold, busy = c.tenant("cold", "CREATE TABLE t(v)"), c.tenant("busy", "CREATE TABLE t(v)")
    c.sleep(cold)
    time.sleep(2)
    c.await_standbys(busy)
    if not w.control:
        c.stores[2].set_faults(sync_delay=3600)
    for _ in range(15):  # the audit log has these, so the store has fsyncs to do, though no tenant's head changes
        busy.using(c.token).do("INSERT INTO t VALUES (1)")
        time.sleep(1)
    if not until(lambda: c.status()["redundant"], 5):
        return True, c.told()
    c.kill(c.stores[0])
    write = cold.insist("INSERT INTO t VALUES (1)", seconds=15)
    return write.good, f"the status said redundant, and with store-0 killed a cold tenant got {write}"
