"""After a power cut as a tenant opens, the status says redundant while it can't be served."""

import shutil
import time

from rig import Verdict, World, background, until
from rig.system import sh


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    c.sleep(t)
    time.sleep(3)
    # A power cut is a kill, and a return to a copy of the directory since which no fsync has finished.
    for worker in c.workers:
        worker.set_faults(sync_delay=30)
    time.sleep(0.2)
    for worker in c.workers:
        sh(f"cp -a --sparse=always {worker.folder} {worker.folder}.synced")
    if not w.control:
        background(lambda: t.sql("SELECT count(*) FROM t"))
        until(lambda: c.must("GET", "/v1/tenants")["tenants"][0]["state"] == "open", 3, 0.01)
    c.kill(*c.workers)
    for worker in c.workers:
        worker.set_faults()
        shutil.rmtree(worker.folder)
        worker.folder.with_suffix(".synced").rename(worker.folder)
    for worker in c.workers[:2]:
        worker.start()
    if not until(lambda: c.status()["redundant"], 30):
        return True, c.told()
    read = t.insist("SELECT count(*) FROM t", seconds=15)
    return read.good, f"with two of three workers back the status said redundant, and a read got {read}"
