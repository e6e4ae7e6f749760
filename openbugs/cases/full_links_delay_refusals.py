"""On saturated links, small requests are answered after more than 10 s."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Verdict, World
from rig.system import firewall, sh
from rig.web import Reply

SECONDS, CLIENTS = 65, 60


def check(w: World) -> Verdict:
    sh("tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:3 htb rate 1gbit quantum 1500")
    firewall("postrouting", ["ct mark != 0 meta priority set 1:3"])  # between nodes only
    c = w.cluster("--checkpoint-after", "20s")
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v)", on=i % 3) for i in range(6)]
    c.await_well()
    if not w.control:
        sh("tc class change dev lo parent 1: classid 1:3 htb rate 3mbit quantum 1500")
    end = time.monotonic() + SECONDS

    def client(_: int) -> list[Reply]:
        replies = []
        while time.monotonic() < end:
            replies.append(random.choice(tenants).sql("INSERT INTO t VALUES (randomblob(3000))", via=random.randrange(3)))
            time.sleep(random.random() * 0.3)
        return replies

    def longest_stall() -> float:
        """Tells a stall of this machine from one of the cluster."""
        longest = 0.0
        while time.monotonic() < end + 10:
            longest = max(longest, *(c.call("GET", "/healthz", via=i).seconds for i in range(3)))
            time.sleep(0.1)
        return longest

    with ThreadPoolExecutor(CLIENTS + 1) as pool:
        stall, results = pool.submit(longest_stall), pool.map(client, range(CLIENTS))
        for worker in itertools.cycle(c.workers):
            time.sleep(10)
            if time.monotonic() > end:
                break
            worker.kill()
            time.sleep(1.5)
            worker.start()
        replies = list(itertools.chain(*results))
    late, slowest = sum(reply.seconds > 10.5 for reply in replies), max(replies, key=lambda reply: reply.seconds)
    saw = f"{late} of {len(replies)} requests took over 10.5 s. The slowest got {slowest} after {slowest.seconds:.1f} s"
    return late == 0, f"{saw}. No health check took over {stall.result():.1f} s"
