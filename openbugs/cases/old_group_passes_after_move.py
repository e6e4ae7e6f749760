"""A copy of a later group of stores from the middle of a move is served, though it lacks the tenants that came afterwards."""

import shutil
import signal
import time
from collections import Counter

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.plan(groups=2).start()
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)", on=None) for i in range(30)]
    for tenant in tenants:
        c.must("POST", tenant.path + "/sleep")
    group = c.stores[3:]
    w.must(c, "node", "add-stores", *(store.name for store in group))
    assert until(lambda: any("moved slots" in store.folder.with_suffix(".log").read_text() for store in group), 20, 0.005)
    c.kill(*group)
    for store in group:
        shutil.copytree(store.folder, store.folder.with_suffix(".copy"))
        store.start()
    c.await_well()
    if w.control:  # which leaves a landmark in the group
        for tenant in tenants:
            tenant.do("SELECT v FROM t")
    time.sleep(3)

    for node in c.workers + group:
        node.kill(signal.SIGTERM)
    for store in group:
        shutil.rmtree(store.folder)
        store.folder.with_suffix(".copy").rename(store.folder)
    for node in group + c.workers:
        node.start()
    until(c.is_well, 15)
    statuses = Counter(tenant.sql("SELECT v FROM t").status for tenant in tenants)
    return 404 not in statuses, f"reads of the tenants got {dict(statuses)}, and the status says: {c.told()}"
