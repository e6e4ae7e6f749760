"""With distant stores, an undelete succeeds alone, but several of one name all fail."""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Verdict, World

ONE_WAY_S = 0.025
TRIES = 5


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, far: threading.Event) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 18):
            loop.call_later(ONE_WAY_S * far.is_set(), sink.write, data)
    sink.close()


async def relay(port: int, to: int, far: threading.Event) -> None:
    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            answers, requests = await asyncio.open_connection("127.0.0.1", to)
            await asyncio.gather(carry(reader, requests, far), carry(answers, writer, far))

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


def check(w: World) -> Verdict:
    c, far = w.plan(), threading.Event()
    for store in c.stores:
        store.argv[store.argv.index("--peer-listen") + 1] = f"127.0.0.1:{store.port + 3}"
        threading.Thread(target=asyncio.run, args=[relay(store.port, store.port + 3, far)], daemon=True).start()
    c.start()
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v)") for i in range(TRIES)]
    for tenant in tenants:
        c.must("DELETE", tenant.path)
    time.sleep(3)
    far.set()
    c.call("POST", tenants.pop().path + "/undelete")  # the first is slower than the rest
    seen = []
    for tenant in tenants:
        with ThreadPoolExecutor() as pool:
            calls = [pool.submit(c.call, "POST", tenant.path + "/undelete", via=i % 3) for i in range(1 if w.control else 4)]
        replies = [call.result() for call in calls]
        seen.append([f"{reply.status} after {reply.seconds:.1f} s" for reply in replies])
        if not any(reply.ok for reply in replies) and not c.call("GET", tenant.path).ok:
            return False, f"no undelete brought the tenant back: {seen[-1]}"
    return True, f"each tenant came back: {seen}"
