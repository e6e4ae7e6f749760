"""After one burst of wakes, a group of stores no longer carries the steady wakes that it carried before."""

import asyncio
import contextlib
import json
import time
from collections import Counter

from rig import Verdict, World, hrana
from rig.fleet import add_workers, cold_tenants, thin_links_to
from rig.tenant import Tenant

RATE, BURST = 70, 3000
PERIOD_S, PERIODS = 10, 7  # the burst follows the first period, and the last two are judged
RETRY_S = 30  # as in the Go client
BODY = json.dumps(hrana.pipeline("SELECT count(*) FROM sqlite_schema"))


async def is_served(tenant: Tenant, via: int) -> bool:
    head = f"POST /db/{tenant.name}/v3/pipeline HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {tenant.token}\r\nConnection: close\r\n"
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection("127.0.0.1", tenant.ports[via])
        with contextlib.closing(writer):
            writer.write(f"{head}Content-Length: {len(BODY)}\r\n\r\n{BODY}".encode())
            return (await reader.read()).startswith(b"HTTP/1.1 200")
    return False


async def load(tenants: list[Tenant], burst: int) -> list[int]:
    """Returns how many requests were served in each period."""
    began, served, tasks = time.monotonic(), Counter[int](), []

    async def wake(retry_s: float) -> None:
        tenant, end = tenants.pop(), time.monotonic() + retry_s
        via = len(tenants) % len(tenant.ports)
        while not await is_served(tenant, via):
            await asyncio.sleep(1)
            if time.monotonic() >= end:
                return
        served[int(time.monotonic() - began) // PERIOD_S] += 1

    for i in range(RATE * PERIOD_S * PERIODS):
        await asyncio.sleep(began + i / RATE - time.monotonic())
        tasks.append(asyncio.create_task(wake(RETRY_S)))
        if i == RATE * PERIOD_S:
            tasks.extend(asyncio.create_task(wake(0)) for _ in range(burst))
    return [served[period] for period in range(PERIODS)]


def check(w: World) -> Verdict:
    cluster = add_workers(w.plan("--idle-after", "1h"), 3).start()
    tenants = cold_tenants(cluster, RATE * PERIOD_S * PERIODS + BURST)
    time.sleep(20)  # until the creations have finished with the stores
    thin_links_to(cluster.stores, "1mbit")  # which stands for the stores' cores
    served = asyncio.run(load(tenants, 0 if w.control else BURST))
    saw = f"of {RATE * PERIOD_S} new requests in each {PERIOD_S} s, these were served: {served}"
    if served[0] < 0.8 * RATE * PERIOD_S:
        return not w.control, f"this run shows nothing, since the steady load was too much by itself: {saw}"
    return sum(served[-2:]) / 2 >= RATE * PERIOD_S * 2 / 3, saw
