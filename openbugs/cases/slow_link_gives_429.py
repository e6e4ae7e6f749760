"""A writer whose links gain 400 ms sheds a steady load with 429."""

import asyncio
import multiprocessing
import time
from collections import Counter

from rig import Verdict, World, web
from rig.network import SlowLinks

TENANTS, RATE, CALM_S, SLOW_S = 12, 600, 10, 35


async def load(ports: list[int], token: str) -> list[int]:
    began, sent = time.monotonic(), []
    for n in range((CALM_S + SLOW_S) * RATE):
        await asyncio.sleep(began + n / RATE - time.monotonic())
        sent.append(asyncio.create_task(web.status_of(ports[n // TENANTS % 2], f"t{n % TENANTS}", token, "INSERT INTO t VALUES (1)")))
    return await asyncio.gather(*sent)


def run_load(ports: list[int], token: str) -> list[int]:
    return asyncio.run(load(ports, token))


def check(w: World) -> Verdict:
    client = multiprocessing.Pool(1)  # a process of its own, so as not to hold up the relays
    c = w.plan("--balance=true")
    links = SlowLinks(c, c.workers[0])
    c.start()
    for i in range(TENANTS):
        c.tenant(f"t{i}", "CREATE TABLE t(v)", on=i % 3)
    c.await_well()
    sending = client.apply_async(run_load, ([worker.http for worker in c.workers[1:]], c.token))
    time.sleep(CALM_S)
    links.delay = 0 if w.control else 0.4
    statuses = Counter(sending.get()[CALM_S * RATE :])
    assert statuses[200], statuses
    return not statuses[429], f"INSERTs at {RATE} a second through healthy workers got {dict(statuses)}"
