"""Idle stores that are over 500 ms away make each worker open about four tenants a second, and refuse the rest."""

import asyncio
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from rig import Node, Verdict, World
from rig.network import SlowLinks
from rig.system import firewall
from rig.tenant import Tenant


def check(w: World) -> Verdict:
    c = w.plan()

    class SlowToStores(SlowLinks):
        async def relay(self, node: Node, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                slowed = node in c.stores and writer.get_extra_info("peername")[0] == self.SOURCE
                back, on = await asyncio.open_connection("127.0.0.1", node.port + self.SHIFT)
            except OSError:
                writer.close()
                return
            await asyncio.gather(self.pipe(reader, on, slowed), self.pipe(back, writer, slowed))

    links = SlowToStores(c, c.workers[0])
    firewall("postrouting", [f"meta skgid {worker.port} snat to {links.SOURCE}" for worker in c.workers[1:]], "nat")
    c.start()

    def make(i: int) -> Tenant:
        tenant = c.tenant(f"t{i}", "CREATE TABLE t(x)", on=None)
        c.must("POST", tenant.path + "/sleep")
        return tenant

    tenants = list(ThreadPoolExecutor(8).map(make, range(600)))
    links.delay = 0.22 if w.control else 0.27
    time.sleep(1)
    start = time.monotonic()

    def write(i: int) -> tuple[int, float]:
        time.sleep(max(0, start + i / 30 - time.monotonic()))
        sent = time.monotonic()
        return tenants[i].sql("INSERT INTO t VALUES (1)", via=1 + i % 2).status, time.monotonic() - sent

    statuses, waits = zip(*ThreadPoolExecutor(500).map(write, range(600)), strict=True)
    return set(statuses) == {200}, f"30 cold writes a second got {dict(Counter(statuses))}, in up to {max(waits):.1f} s"
