"""Four workers of twelve lag without falling silent, and writes through the others wait for over 10 s."""

import random
import signal
import time
from functools import partial

from rig import Node, Verdict, World, background
from rig.fleet import add_workers, cold_tenants, each

WORKERS, HEALTHY, CLIENTS, LOAD_S = 12, 8, 128, 40


def lag(worker: Node) -> None:
    while True:
        worker.process.send_signal(signal.SIGSTOP)
        time.sleep(0.7)
        worker.process.send_signal(signal.SIGCONT)
        time.sleep(0.01)


def check(w: World) -> Verdict:
    cluster = add_workers(w.plan(), WORKERS - 3).start()
    tenants = cold_tenants(cluster, 1500)
    each(lambda i: tenants[i].insist("CREATE TABLE t(v)", via=i % WORKERS), range(len(tenants)))
    for worker in [] if w.control else cluster.workers[HEALTHY:]:
        background(partial(lag, worker))
    end = time.monotonic() + LOAD_S

    def longest_wait(_: int) -> float:
        longest = 0.0
        while (began := time.monotonic()) < end:
            random.choice(tenants).insist("INSERT INTO t VALUES (1)", via=random.randrange(HEALTHY))
            longest = max(longest, time.monotonic() - began)
        return longest

    longest = max(each(longest_wait, range(CLIENTS), CLIENTS))
    return longest <= 10, f"the longest wait, retries included, was {longest:.1f} s"
