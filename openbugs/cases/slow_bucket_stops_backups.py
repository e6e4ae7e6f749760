"""With 1,000 tenants in a bucket that takes 300 ms to answer, SQL is served, but every backup fails."""

import asyncio
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import Verdict, World, until
from rig.bucket import PORTS, seaweed, use_bucket
from rig.web import send

RELAY = 8400


class Relay:
    delay = 0.0  # of what the bucket sends

    async def carry(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, late: bool) -> None:
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(1 << 18):
                asyncio.get_running_loop().call_later(self.delay * late, sink.write, data)

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        answers, requests = await asyncio.open_connection("127.0.0.1", PORTS["s3"])
        await asyncio.gather(self.carry(reader, requests, False), self.carry(answers, writer, True))

    async def run(self) -> None:
        await (await asyncio.start_server(self.serve, "127.0.0.1", RELAY)).serve_forever()


def check(w: World) -> Verdict:
    with seaweed(w.path("weed")):
        relay, place = Relay(), w.path("backups")
        threading.Thread(target=asyncio.run, args=[relay.run()], daemon=True).start()
        assert until(lambda: send(RELAY, "GET", "/", "").status, 10)
        c = use_bucket(w.plan(), RELAY).start()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda i: c.must("PUT", f"/v1/tenants/t{i}"), range(1000)))
        relay.delay = 0.05 if w.control else 0.3
        c.as_admin("t0").do("CREATE TABLE t(v)")
        place.mkdir()
        backup = w.cli(c, "backup", "run", place)
        return backup.code == 0, f"the backup gave {backup}, and the status says: {c.told()}"
