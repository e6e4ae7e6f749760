"""A few cursors of large rows that are read slowly hold the memory that another tenant's large request needs."""

import time
from functools import partial

from rig import Verdict, World, background, web
from rig.tenant import Tenant

CURSORS, SMALL_ROWS_BYTES = 12, 1_500_000


def download(tenant: Tenant, pause: float) -> None:
    """Reads the small rows at once, and the large ones 20 kB at a time."""
    batch = {"batch": {"steps": [{"stmt": {"sql": "SELECT body FROM documents"}}]}}
    answer = web.start(web.connect(tenant.ports[0], 200), "POST", f"/db/{tenant.name}/v3/cursor", tenant.token, batch)
    answer.read(SMALL_ROWS_BYTES)
    while answer.read(20_000):
        time.sleep(pause)


def check(w: World) -> Verdict:
    c = w.cluster()
    fill = "INSERT INTO documents SELECT zeroblob(iif(value <= 1000, 1000, 10000000)) FROM generate_series(1, 1003)"
    readers = [c.tenant(f"reader-{i}", "CREATE TABLE documents(body)", fill) for i in range(3)]
    neighbour = c.tenant("neighbour", "CREATE TABLE t(v)")
    for reader in readers * (CURSORS // len(readers)):
        background(partial(download, reader, 0 if w.control else 0.1))
    time.sleep(5)
    write = neighbour.sql(("INSERT INTO t VALUES (?)", ["a" * 8_000_000]), timeout=30)
    return write.good, f"after {write.seconds:.0f} s, a neighbour's write of 8 MB got {write}"
