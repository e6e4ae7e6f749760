"""A worker that missed a revocation, and restarts while storage is down, takes the revoked token."""

import time

from rig import Verdict, World, until, web


def check(w: World) -> Verdict:
    c = w.cluster()
    t, absent = c.tenant("acme", "CREATE TABLE t(v)"), c.workers[2]
    job = t.using(c.named_token("job"))
    job.do("INSERT INTO t VALUES (0)", via=2)
    time.sleep(1)
    absent.kill()
    time.sleep(3)
    t.do("INSERT INTO t VALUES (1)")
    revoked = c.call("DELETE", "/v1/tokens/named/job")  # 504, naming the silent worker, would be right too
    assert job.sql("SELECT 1").status == 401, revoked
    if not w.control:
        c.kill(*c.stores)
    absent.start()
    until(lambda: web.send(absent.http, "GET", "/healthz", "", timeout=2).ok, 30)
    time.sleep(6)
    write = job.sql("INSERT INTO t VALUES (2)", via=2, timeout=15)
    return not write.good, f"the revocation got {revoked.status}, and the token then got {write} at the restarted worker"
