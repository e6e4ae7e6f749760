"""A worker's own cache takes its log's room, and then keeps it from starting."""

import contextlib
import os

from rig import Verdict, World
from rig.system import mount_memory, sh


def check(w: World) -> Verdict:
    c = w.plan("--workers-on-host", "1")
    worker = c.workers[0]
    mount_memory(worker.folder, "1g")
    sh(f"fallocate -l {'100m' if w.control else '780m'} {worker.folder}/other-files")
    big, neighbour = (c.start().tenant("big", "CREATE TABLE t(v)"), c.tenant("neighbour", "CREATE TABLE t(v)"))
    for _ in range(44):
        big.do("INSERT INTO t VALUES (randomblob(5000000))", via=1)
    for _ in range(120):
        if worker.running:
            neighbour.sql("REPLACE INTO t(rowid, v) VALUES (1, randomblob(800000))", via=1)
    worker.kill()
    with contextlib.suppress(FileNotFoundError):
        os.utime(worker.folder / "pages/tidied", (0, 0))  # as after a stop of 15 minutes, when the cache is due to be dropped
    if any(worker.starts() for _ in range(3)):
        return True, f"the worker started again, with {worker.free_mib} MiB free"
    cached = (worker.folder / "pages/files").stat().st_blocks >> 11
    return False, f"three starts failed, while its own cache holds {cached} MiB: {worker.last_words}"
