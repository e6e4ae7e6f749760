"""While every worker reads its disk slowly, a change of standbys stops a tenant's commits."""

import time

from rig import Verdict, World, background, until


def check(w: World) -> Verdict:
    c = w.plan(workers=4).start()
    t, neighbour = (c.tenant(name, "CREATE TABLE t AS SELECT 0 AS x") for name in ("acme", "neighbour"))
    c.await_standbys(t)
    c.await_standbys(neighbour)
    time.sleep(2)
    for _ in range(1000):  # so that the tenant's records lie apart in the log
        t.do("UPDATE t SET x = x + 1")
        neighbour.do("UPDATE t SET x = randomblob(9000)")
    before = c.show(t)
    for worker in c.workers:
        worker.set_faults(read_delay=0 if w.control else 0.02)
    time.sleep(1)
    background(lambda: c.call("POST", f"/v1/nodes/{before['standbys'][0]}/drain"))
    error = until(lambda: t.sql("UPDATE t SET x = x + 1").error, 30)
    return not error, f"as a standby was drained, writes got {error or 'no error'}"
