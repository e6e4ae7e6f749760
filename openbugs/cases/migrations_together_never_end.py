"""Migrations that each fit a worker's room for unsaved pages refuse each other for as long as their tenants are asked for."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Verdict, World
from rig.hrana import series
from rig.tenant import Tenant


def check(w: World) -> Verdict:
    c = w.cluster("--memory 256MiB --cache-disk 128MiB")
    fill = f"{series(20000)} INSERT INTO t SELECT 1, zeroblob(3900) FROM n"
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v, b)", fill) for i in range(9)]
    for tenant in tenants:
        c.must("POST", tenant.path + "/sleep")
    w.must(c, "migrate", "add", w.migration("001_cents", "UPDATE t SET v = v * 100;"))
    start = time.monotonic()

    def read(tenant: Tenant) -> str:
        return str(tenant.insist("SELECT v FROM t LIMIT 1", seconds=40))[:120]

    answers = Counter(ThreadPoolExecutor(1 if w.control else len(tenants)).map(read, tenants))
    saw = f"after {time.monotonic() - start:.0f} s the last answers are {dict(answers)}, and the status says: {c.told()}"
    return set(answers) == {"200 [[(100,)]]"}, saw
