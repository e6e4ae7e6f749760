"""A tenant on three disks waits for an operator, if one machine lost its power before the rest and another stays off."""

import shutil
from pathlib import Path

from rig import Verdict, World, until
from rig.system import mount_memory

SYMPTOM = r"a read got 503 .*without worker-1, since their other workers can't prove"
PROOFS = Path("/dev/shm")  # where nodes keep what a power cut erases


def check(w: World) -> Verdict:
    mount_memory(PROOFS, "64m")  # so that the cut is only this case's
    cluster = w.cluster("--idle-after", "1h")
    cluster.must("PUT", "/v1/settings", {"commit_disks": 3})
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.await_standbys(t)
    writer, off, early = cluster.workers
    until(lambda: not t.insist("INSERT INTO t VALUES (0)").good, 3)  # a new lease begins on two disks
    if not w.control:
        cluster.kill(early)
    t.do("INSERT INTO t VALUES (1)")

    cluster.kill(*(node for node in cluster.nodes if node.running))
    for folder in PROOFS.glob("paddock-*"):
        shutil.rmtree(folder)
    for node in cluster.nodes:
        if node is not off:
            node.start()
    assert until(lambda: writer.is_ready() and early.is_ready(), 90), cluster.told()
    reply = t.insist("SELECT max(v) FROM t", seconds=20)
    assert not reply.good or reply.rows == [(1,)], reply
    return reply.good, f"a read got {reply}, and the status said: {cluster.told()}"
