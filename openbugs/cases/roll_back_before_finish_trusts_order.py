"""Before `upgrade finish`, migrations that an old copy of storage has lost are added again in another order, and one is rolled back."""

from rig import Verdict, World
from rig.levels import unfinished

STEPS = {"1_notes": "CREATE TABLE notes(body)", "2_cents": "UPDATE t SET x = x * 1000"}


def check(w: World) -> Verdict:
    cluster = w.cluster() if w.control else unfinished(w)
    t = cluster.tenant("acme", "CREATE TABLE t AS SELECT 7 x")
    cluster.await_standbys(t)
    cluster.copy_disks(*cluster.stores)
    for name in reversed(STEPS):
        w.must(cluster, "migrate", "add", w.migration(name, STEPS[name]))
    assert t.do("SELECT x FROM t") == [(7000,)]
    cluster.kill(*cluster.nodes)
    for store in cluster.stores:
        store.restore_disk()
    for node in cluster.coordinators + cluster.stores:
        node.start()
    cluster.start_workers_without_marks()
    w.must(cluster, "migrate", "add", *(w.migration(name, sql) for name, sql in STEPS.items()))
    assert t.insist("SELECT 1").good and t.do("SELECT x FROM t") == [(7000,)]
    ran = w.cli(cluster, "migrate", "roll-back", "2_cents", "--yes")
    rows = t.do("SELECT x FROM t")
    return ran.code != 0 or rows == [(7,)], f"the roll-back exited with {ran.code}, and left {rows}"
