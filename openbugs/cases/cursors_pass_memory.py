"""Cursors whose large rows come after small ones take their writer far past --memory."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import Node, Verdict, World, web
from rig.tenant import Tenant

CURSORS, MEMORY_MB = 40, 512


def peak_mb(node: Node) -> int:
    return int(Path(f"/proc/{node.process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10


def download(tenant: Tenant) -> int:
    """Reads the documents at 2.5 MB a second, and returns the status."""
    batch = {"batch": {"steps": [{"stmt": {"sql": "SELECT body FROM documents"}}]}}
    answer = web.start(web.connect(tenant.ports[0]), "POST", f"/db/{tenant.name}/v3/cursor", tenant.token, batch)
    while answer.read(250_000):
        time.sleep(0.1)
    return answer.status


def check(w: World) -> Verdict:
    c = w.cluster("--memory", f"{MEMORY_MB}MiB")
    last = 1000 if w.control else 15_000_000
    fill = f"INSERT INTO documents SELECT zeroblob(iif(value <= 8000, 1000, {last})) FROM generate_series(1, 8001)"
    tenants = [c.tenant(f"tenant-{i}", "CREATE TABLE documents(body)", fill) for i in range(4)]
    before = peak_mb(c.workers[0])
    with ThreadPoolExecutor(CURSORS) as pool:
        statuses = list(pool.map(download, tenants * (CURSORS // len(tenants))))
    peak = peak_mb(c.workers[0])
    return peak <= MEMORY_MB, f"{statuses.count(200)} cursors took a worker with {MEMORY_MB} MiB from {before} to {peak} MiB"
