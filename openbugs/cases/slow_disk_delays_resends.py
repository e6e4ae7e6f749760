"""On a slow disk, the resend of a request whose answer went to the disk waits while other answers are erased there."""

import subprocess
import time

from rig import CLOSE, Stream, Verdict, World
from rig.hrana import execute

TENANTS, KEPT_BY_EACH = 16, 8
WRITES = "pwrite64,pwritev,pwritev2,fsync,fdatasync,ftruncate"


def check(w: World) -> Verdict:
    c = w.cluster()
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(n)") for i in range(TENANTS)]
    requests = [*map(execute, ["INSERT INTO t VALUES (1)", "SELECT randomblob(450000)", "ROLLBACK"]), CLOSE]
    for t in tenants:
        for _ in range(KEPT_BY_EACH):
            stream = Stream(t)
            stream.do("BEGIN CONCURRENT", "SELECT n FROM t")
            body = {"baton": stream.baton, "requests": requests}
            first = t.post(body)
            assert first.good, first
    time.sleep(1)

    delay = f"inject={WRITES}:delay_enter={1 if w.control else 50_000}"
    subprocess.Popen(["strace", "-fqq", "-o", "/dev/null", "-e", f"trace={WRITES}", "-e", delay, "-p", str(c.workers[0].process.pid)])
    time.sleep(1)
    c.must("POST", tenants[-2].path + "/sleep")  # which ends its streams
    write = t.sql("INSERT INTO t VALUES (2)")
    assert write.good and write.seconds < 2, write
    again = t.post(body, timeout=60)
    assert again.body == first.body, again
    return again.seconds < 10, f"a write took {write.seconds:.1f} s, and a resend {again.seconds:.1f} s"
