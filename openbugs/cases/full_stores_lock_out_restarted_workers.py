"""A worker that restarts while the stores are full refuses every token."""

import time

from rig import Verdict, World
from rig.system import mount_memory, sh


def check(w: World) -> Verdict:
    c = w.plan()
    for store in c.stores:
        mount_memory(store.folder, "400m")
    t = c.start().tenant("acme", "CREATE TABLE t(a)")
    c.await_standbys(t)
    for store in c.stores:
        sh(f"fallocate -l {store.free_mib - 16}m {store.folder}/filler")
    time.sleep(6)
    if not w.control:
        c.workers[1].kill()
        c.workers[1].start()
    read = t.insist("SELECT count(*) FROM t", via=1, seconds=15)
    return read.good, f"a read of an open tenant through that worker got {read}"
