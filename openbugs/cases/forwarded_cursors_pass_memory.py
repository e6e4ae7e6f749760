"""A worker that forwards cursors holds the first part of each outside any pool, for as long as its client takes."""

import time
from pathlib import Path

from rig import Verdict, World, hrana, web

MEMORY_MB = 512


def check(w: World) -> Verdict:
    c = w.cluster("--memory", f"{MEMORY_MB}MiB")
    t = c.tenant("acme", "CREATE TABLE documents(body)", "INSERT INTO documents VALUES (zeroblob(8000000))")
    query = "SELECT body FROM documents"
    path, body = ("pipeline", hrana.pipeline(query)) if w.control else ("cursor", {"batch": {"steps": [{"stmt": {"sql": query}}]}})
    forwarder, conns, served = c.workers[1], [], 0
    for _ in range(80):
        conns.append(web.connect(forwarder.http))
        served += web.start(conns[-1], "POST", f"/db/acme/v3/{path}", t.token, body).status == 200
        time.sleep(0.05)
    peak = int(Path(f"/proc/{forwarder.process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) >> 10
    return peak <= MEMORY_MB, f"{served} unread answers took a forwarding worker with {MEMORY_MB} MiB to {peak} MiB"
