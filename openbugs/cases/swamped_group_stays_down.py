"""After one burst, a group of stores stays swamped by a load that it carried before."""

import asyncio
import time
from collections import Counter

from rig import Verdict, World, each, web
from rig.network import throttle

RATE, BURST, SECONDS, WORKERS = 70, 3000, 100, 6
RETRY_S = 30  # as the Go client does


def check(w: World) -> Verdict:
    c = w.plan("--idle-after", "1h", workers=WORKERS).start()
    names = [f"t{i}" for i in range(RATE * SECONDS + BURST)]
    each(lambda name: c.must("PUT", "/v1/tenants/" + name), names)
    throttle(c.stores, "1mbit")  # which stands for their cores. The group then opens about 160 tenants a second.
    served, began = Counter[int](), time.monotonic()

    async def open_next(retry_for: float) -> None:
        end, name = time.monotonic() + retry_for, names.pop()
        while await web.status_of(c.workers[int(name[1:]) % WORKERS].http, name, c.token, "SELECT count(*) FROM sqlite_schema") != 200:
            await asyncio.sleep(1)
            if time.monotonic() >= end:
                return
        served[int(time.monotonic() - began) // 10] += 1

    async def load() -> None:
        tasks = []
        for i in range(RATE * SECONDS):
            await asyncio.sleep(began + i / RATE - time.monotonic())
            tasks.append(asyncio.create_task(open_next(RETRY_S)))
            if i == 10 * RATE and not w.control:
                tasks += [asyncio.create_task(open_next(0)) for _ in range(BURST)]

    asyncio.run(load())
    counts = [served[i] for i in range(SECONDS // 10)]
    assert counts[0] > RATE, f"the steady rate is too much by itself: {counts}"
    return sum(counts[-3:]) >= 20 * RATE, f"of {10 * RATE} new requests in each 10 s, so many were served: {counts}"
