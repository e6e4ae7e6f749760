"""With many open tenants in use, the cluster isn't redundant within 30 s of a worker's return."""

import random
import time

from rig import Verdict, World, background, until
from rig.fleet import cold_tenants, each

BOUND_S = 30


def check(w: World) -> Verdict:
    cluster = w.cluster("--idle-after", "1h", "--memory", "4GiB")
    tenants = cold_tenants(cluster, 300 if w.control else 24000)
    enough = time.monotonic() + 100  # a slow machine opens fewer
    each(lambda i: time.monotonic() > enough or tenants[i].insist("CREATE TABLE t(v)", via=i % 3), range(len(tenants)))

    def write() -> None:
        while True:
            random.choice(tenants).sql("INSERT INTO t VALUES (1)", via=random.randrange(2))

    for _ in range(32):
        background(write)
    cluster.kill(cluster.workers[2])
    time.sleep(5)
    assert cluster.workers[2].starts()
    began = time.monotonic()
    redundant = until(lambda: cluster.status()["redundant"], BOUND_S, 1)
    return redundant, f"{time.monotonic() - began:.0f} s after the worker was back, the status said: {cluster.told()[:300]}"
