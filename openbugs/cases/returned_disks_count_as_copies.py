"""Two workers that ran on old copies of their disks get their own back, and the tenant still waits."""

import os
import signal
import time

from rig import Verdict, World
from rig.cluster import Node
from rig.system import sh

NOTED_S = 7  # a worker notes its log every 5 s


def swap(worker: Node) -> None:
    """Exchanges its directory with the spare one."""
    spare = worker.folder.with_suffix(".spare")
    aside = worker.folder.rename(worker.folder.with_suffix(".aside"))
    spare.rename(worker.folder)
    aside.rename(spare)


def check(w: World) -> Verdict:
    c = w.cluster()
    two = c.workers[:2]
    for worker in two:
        worker.process.send_signal(signal.SIGSTOP)  # or a file could vanish as it is copied
        os.waitid(os.P_PID, worker.process.pid, os.WSTOPPED)
        sh(f"cp -a --sparse=always {worker.folder} {worker.folder}.spare")
        worker.process.send_signal(signal.SIGCONT)
    time.sleep(14)  # so old that releases without the note would tell, too
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    t.do("INSERT INTO t VALUES (1)")
    time.sleep(NOTED_S)
    c.kill(*c.workers)
    for worker in two:
        swap(worker)
    for worker in c.workers:
        worker.start()
    assert (read := t.insist("SELECT count(*) FROM t", seconds=12)).status == 503, read
    if not w.control:
        other = c.tenant("other", "CREATE TABLE t(v)")
        time.sleep(NOTED_S)
        c.must("POST", other.path + "/sleep")  # so the copies have nothing that anyone needs
    for worker in two:
        worker.kill()
        swap(worker)
    for worker in two:
        worker.start()
    read = t.insist("SELECT count(*) FROM t", seconds=30)
    return read.ok and read.results == [[(1,)]], f"30 s after the workers had their own directories back, a read got {read}. {c.told()}"
