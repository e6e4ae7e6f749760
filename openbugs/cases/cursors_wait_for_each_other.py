"""A tenant's cursors that wait for memory keep its turns to read, for which those that have the memory wait."""

import time
from functools import partial

from rig import Verdict, World, background, until, web
from rig.tenant import Tenant

CURSORS = 40


def download(tenant: Tenant) -> bool:
    """Reads the documents at 5 MB a second, and says whether they were whole."""
    batch = {"batch": {"steps": [{"stmt": {"sql": "SELECT body FROM documents"}}]}}
    answer = web.start(web.connect(tenant.ports[0], 200), "POST", f"/db/{tenant.name}/v3/cursor", tenant.token, batch)
    end = b""
    while more := answer.read(500_000):
        end = (end + more)[-100:]
        time.sleep(0.1)
    return b"step_end" in end


def check(w: World) -> Verdict:
    c = w.cluster()
    fill = "INSERT INTO documents SELECT zeroblob(iif(value <= 8000, 1000, 2000000)) FROM generate_series(1, 8010)"
    tenants = [c.tenant(f"tenant-{i}", "CREATE TABLE documents(body)", fill) for i in range(4 if w.control else 1)]
    cursors = [background(partial(download, t)) for t in tenants * (CURSORS // len(tenants))]
    until(lambda: all(cursor.done() for cursor in cursors), 60)
    whole, read = sum(cursor.done() and cursor.result() for cursor in cursors), tenants[0].sql("SELECT count(*) FROM documents")
    return whole == CURSORS and read.good, f"{whole} of {CURSORS} cursors had ended whole within a minute, and a read then got {read}"
