"""A worker with no room to replay a tenant's log keeps the tenant, and never serves it."""

import time

from rig import Verdict, World, fill


def check(w: World) -> Verdict:
    c = w.plan("--cache-disk", "1GiB")
    for standby in [] if w.control else c.workers[1:]:
        standby.argv += ["--memory", "128MiB", "--cache-disk", "64MiB"]
    t = c.start().tenant("acme", "CREATE TABLE t(v, pad)", fill(40_000, "5, printf('%.3500c', 'x')"))
    for i in range(0, 40_000, 1000):  # little log, but 160 MB of changed pages
        t.do(f"UPDATE t SET v = 6 WHERE rowid > {i} AND rowid <= {i + 1000}")
    c.workers[0].kill()
    time.sleep(3)
    c.workers[0].start()
    read = t.insist("SELECT v FROM t WHERE rowid = 40000", via=1, seconds=30)
    return read.results == [[(6,)]], f"for 30 s after one crash, with all workers up, a read got {read}"
