"""Tenants that wait for their lost workers hold up a run's copy of a healthy one."""

import shutil

from rig import Verdict, World, backup, until
from rig.fleet import cold_tenants, each

PATIENCE_S = 70


def check(w: World) -> Verdict:
    cluster, place = w.cluster("--idle-after", "1h"), w.path("place")
    waiting = cold_tenants(cluster, 3 if w.control else 400)
    each(lambda t: t.do("CREATE TABLE t(v)"), waiting, 4)
    cluster.kill(*cluster.workers)
    for worker in cluster.workers:
        shutil.rmtree(worker.folder)
        worker.start()
    assert until(lambda: all(worker.is_ready() for worker in cluster.workers), 90), cluster.told()
    cluster.tenant("well", "CREATE TABLE t(v)", on=None)

    run = backup.start(w, cluster, place)
    until(lambda: run.poll() is not None, PATIENCE_S)
    export = w.cli(None, "backup", "export", place, "well", w.path("well.db"))
    state = f"was still at work after {PATIENCE_S} s" if run.poll() is None else "ended"
    return export.code == 0, f"beside {len(waiting)} tenants that wait, the run {state}, and the export of a healthy one gave {export}"
