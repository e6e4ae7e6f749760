"""Two workers of a lease that go back to recent copies of their disks lose commits unnoticed."""

import os
import shutil
import signal

from rig import Verdict, World
from rig.system import sh


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    restored = c.workers[: 1 if w.control else 2]
    for worker in restored:
        worker.process.send_signal(signal.SIGSTOP)  # or a file could vanish as it is copied
        os.waitid(os.P_PID, worker.process.pid, os.WSTOPPED)
        sh(f"cp -a --sparse=always {worker.folder} {worker.folder}.copy")
        worker.process.send_signal(signal.SIGCONT)
    c.workers[2].kill()  # so the commit is on the other two alone
    t.do("INSERT INTO t VALUES (1)")
    c.kill(*c.workers)
    for worker in restored:
        shutil.rmtree(worker.folder)
        worker.folder.with_suffix(".copy").rename(worker.folder)
    for worker in c.workers:
        worker.start()
    read = t.insist("SELECT count(*) FROM t")
    return not read.ok or read.results == [[(1,)]], f"after an acknowledged INSERT, a count of the rows got {read}"
