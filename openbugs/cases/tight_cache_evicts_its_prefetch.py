"""A standby whose disk is tight fetches ahead as if its cache had its full size, and a failover to it takes 20 s."""

import shutil
import time

from rig import Verdict, World
from rig.hrana import series
from rig.system import mount_memory, sh


def check(w: World) -> Verdict:
    c = w.plan("--memory 512MiB --storage-delay 10ms")
    standbys = c.workers[1:]
    for worker in standbys:
        mount_memory(worker.folder, "16g")
        worker.argv += ["--cache-disk", "36MiB"] if w.control else []  # as much as the tight disk leaves it
    c.start()
    t = c.tenant("acme", "CREATE TABLE t(v, b)")
    for _ in range(6):
        t.do(f"{series(12500)} INSERT INTO t SELECT 1, randomblob(3900) FROM n")
    c.must("POST", t.path + "/sleep")
    for worker in [] if w.control else standbys:
        sh(f"mount -o remount,size={(shutil.disk_usage(worker.folder).used >> 20) + 200}m {worker.folder}")
    time.sleep(1)
    c.move(t, 0)
    c.await_standbys(t)
    for i in range(150):
        t.do(f"UPDATE t SET v = 2 WHERE rowid IN ({series(200)} SELECT (i - 1) * 375 + {2 * i + 1} FROM n)")
    time.sleep(2)
    told, start = c.told(), time.monotonic()
    c.workers[0].kill()
    read = t.insist("SELECT v FROM t LIMIT 1", via=1, seconds=60)
    took = time.monotonic() - start
    return read.good and took < 10, f"after the writer's death a read got {read} in {took:.0f} s. Before it, the status said: {told}"
