"""Stores that come back on old copies of their disks."""

import shutil
import signal
import time

from rig.cluster import Cluster, Node
from rig.system import sh
from rig.tenant import Tenant
from rig.world import World


def lose_a_row(w: World, c: Cluster, name: str, group: list[Node]) -> Tenant:
    """Returns a tenant whose table t had the rows 1 and 2, and whose stores are starting on copies that lack the second."""
    t = c.tenant(name, "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)", on=None)
    c.sleep(t)
    time.sleep(4)
    for store in group:
        store.kill(signal.SIGTERM)
        sh(f"cp -a --sparse=always {store.folder} {store.folder}.copy")
    for store in group:
        store.start()
    c.await_well()
    t.do("INSERT INTO t VALUES (2)")
    c.sleep(t)
    time.sleep(5)
    c.kill(*group)
    for store in group:
        if not w.control:
            shutil.rmtree(store.folder)
            store.folder.with_suffix(".copy").rename(store.folder)
        store.start()
    return t
