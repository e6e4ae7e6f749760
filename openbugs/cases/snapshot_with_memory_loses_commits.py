"""A standby is put back to a snapshot that includes its memory, while every node that has heard from it since is down."""

import mmap
from pathlib import Path

from rig import Verdict, World
from rig.system import mount_memory

SYMPTOM = r"the tenant has \[\(1,\)\]"
SHM = Path("/dev/shm")


def check(w: World) -> Verdict:
    mount_memory(SHM, "16m")
    cluster = w.cluster()
    writer, restored, behind = cluster.workers
    t = cluster.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)")
    cluster.await_standbys(t)
    cluster.kill(behind, *cluster.stores)  # so that neither a note nor a new lease happens to come in between
    restored.pause()
    (witness,) = SHM.glob(f"*/{restored.name}-*")
    memory = witness.read_bytes()
    cluster.copy_disks(restored)
    t.do("INSERT INTO t VALUES (2)")
    cluster.kill(writer, restored)
    restored.restore_disk()
    if not w.control:
        with witness.open("r+b") as file, mmap.mmap(file.fileno(), 0) as page:
            assert page[:] != memory  # once it has been read, a store to the page leaves the file's times, as a snapshot does
            page[:] = memory
    for node in (*cluster.stores, restored, behind):
        node.start()
    reply = t.insist("SELECT v FROM t", via=1, seconds=40)
    if not reply.good:  # it rightly waits
        writer.start()
        reply = t.insist("SELECT v FROM t", via=1)
    return reply.rows == [(1,), (2,)], f"of the commits 1 and 2, the tenant has {reply.rows}"
