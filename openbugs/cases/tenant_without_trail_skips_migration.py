"""After an old copy of storage, a cold tenant whose migrations are from before level 3 skips the next new one."""

import shutil
from pathlib import Path

from rig import Verdict, World, until
from rig.cluster import ENV


def check(w: World) -> Verdict:
    ENV["PADDOCK_POSE_AS"] = "-1"  # so the cluster begins at the level before
    cluster, copy = w.cluster(), w.path("stores")

    def copy_stores(source: Path, target: Path) -> None:
        cluster.kill(*cluster.stores)
        for store in cluster.stores:
            shutil.rmtree(target / store.name, ignore_errors=True)
            shutil.copytree(source / store.name, target / store.name)
        for store in cluster.stores:
            store.start()

    home, cents = cluster.stores[0].folder.parent, w.migration("2_cents", "UPDATE t SET x = x * 100")
    w.must(cluster, "migrate", "add", w.migration("1_table", "CREATE TABLE t(x)"))
    acme = cluster.tenant("acme", "INSERT INTO t VALUES (7)")
    if w.control:
        w.must(cluster, "migrate", "add", cents)
    copy_stores(home, copy)
    cluster.await_well()
    w.must(cluster, "migrate", "add", cents)

    cluster.kill(*cluster.workers)
    copy_stores(copy, home)
    for worker in cluster.workers:
        (worker.folder / "cluster/mark").unlink()
        worker.start()
    assert until(lambda: w.cli(cluster, "accept-loss", "--all", "--yes").code == 0, 90, 1)
    cluster.await_well()
    cluster.must("POST", acme.path + "/sleep")
    added = w.cli(cluster, "migrate", "add", w.migration("3_due", "ALTER TABLE t ADD COLUMN due"))
    read = acme.insist("SELECT due FROM t")
    return added.code != 0 or "no such column" not in str(read), f"add exits with {added.code}, and its column reads {read}"
