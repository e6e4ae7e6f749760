"""A worker whose disk hangs stays ready, and leaves requests unanswered."""

import contextlib
import time

from rig import Verdict, World, each
from rig.system import sh


def check(w: World) -> Verdict:
    c, image = w.plan(), w.path("image")
    worker = c.workers[0]
    worker.folder.mkdir()
    for command in f"truncate -s 8g {image}", f"mkfs.ext4 -q {image}", f"mount -o loop {image} {worker.folder}":
        sh(command)
    t = c.start().tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (randomblob(400000))")
    with contextlib.ExitStack() as thaw:  # no signal ends a process that waits for a frozen disk
        if not w.control:
            sh(f"fsfreeze --freeze {worker.folder}")
            thaw.callback(sh, f"fsfreeze --unfreeze {worker.folder}")
        for _ in range(60):
            t.do("INSERT INTO t VALUES (1)", via=1)
            time.sleep(1)
        ready = worker.is_ready()
        large = ["SELECT v FROM t WHERE rowid = 1", f"INSERT INTO t VALUES ('{'x' * 400_000}')"]
        hung = sum(each(lambda sql: not t.sql(sql, timeout=15).status, large))
    return not (
        ready and hung
    ), f"a minute after its disk hung, the worker is {'' if ready else 'not '}ready, and {hung} of 2 requests hang"
