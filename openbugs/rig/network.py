"""Faults on the links between nodes. Clients still reach every worker."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from functools import partial

from rig.cluster import Cluster, Node
from rig.system import firewall
from rig.waiting import background


def cut(these: Sequence[Node], those: Sequence[Node], match: str = "") -> None:
    """Drops the packets between two sets of nodes, or those of them that match."""
    pairs = [pair for a in these for b in those for pair in ((a, b), (b, a))]
    firewall("input", [f"meta l4proto tcp ct mark {a.port} ct original proto-dst {b.port}-{b.port + 2} {match} drop" for a, b in pairs])


class SlowLinks:
    """A relay before each worker and store of a cluster that hasn't started, which can slow all of one node's connections."""

    SHIFT = 10000  # from the port that a node advertises to the one that it listens on
    SOURCE = "127.0.0.2"  # of the connections that the slowed node makes

    def __init__(self, cluster: Cluster, slowed: Node) -> None:
        self.slowed = slowed
        self.delay = 0.0  # in seconds, each way
        self.rate = float("inf")  # in bytes a second, for each connection
        firewall("postrouting", [f"meta skgid {slowed.port} snat to {self.SOURCE}"], "nat")
        loop = asyncio.new_event_loop()
        for node in cluster.workers + cluster.stores:
            node.argv += ["--peer-listen", f"127.0.0.1:{node.port + self.SHIFT}"]
            loop.run_until_complete(asyncio.start_server(partial(self.relay, node), "127.0.0.1", node.port))
        background(loop.run_forever)

    async def relay(self, node: Node, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            slowed = node is self.slowed or writer.get_extra_info("peername")[0] == self.SOURCE
            back, on = await asyncio.open_connection("127.0.0.1", node.port + self.SHIFT)
        except OSError:
            writer.close()
            return
        await asyncio.gather(self.pipe(reader, on, slowed), self.pipe(back, writer, slowed))

    async def pipe(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, slowed: bool) -> None:
        queue: asyncio.Queue[tuple[float, bytes] | None] = asyncio.Queue()

        async def deliver() -> None:
            with contextlib.suppress(OSError):
                while item := await queue.get():
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                    await writer.drain()
            writer.close()

        delivery = asyncio.ensure_future(deliver())
        with contextlib.suppress(OSError):
            while data := await reader.read(32768):
                queue.put_nowait((time.monotonic() + self.delay * slowed, data))
                await asyncio.sleep(slowed * len(data) / self.rate)
        queue.put_nowait(None)
        await delivery
