"""A proxy that wakes from a pause passes on the keyed BEGINs of clients that have left, which then hold the write turn."""

import json
import signal
import subprocess
import time

from rig import Verdict, World, hrana, until, web

PROXY = 7100


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries(amount)")
    proxy = subprocess.Popen([w.binary, "proxy", "--url", c.workers[0].url, "--listen", f"127.0.0.1:{PROXY}"], stderr=subprocess.DEVNULL)
    paused, port = (c.workers[1].process, c.workers[1].http) if w.control else (proxy, PROXY)
    assert until(lambda: web.send(port, "POST", "/db/acme/v3/pipeline", t.token, hrana.pipeline("SELECT 1")).good, 10)
    paused.send_signal(signal.SIGSTOP)
    for i in range(4):
        conn, body = web.connect(port), json.dumps({"requests": [hrana.execute("BEGIN IMMEDIATE")]})
        conn.request("POST", "/db/acme/v3/pipeline", body, {"Authorization": "Bearer " + t.token, "Idempotency-Key": f"begin-{i}"})
        conn.close()
    time.sleep(2)
    paused.send_signal(signal.SIGCONT)
    time.sleep(0.3)
    write = t.sql("INSERT INTO entries VALUES (1)")
    return write.good and write.seconds < 2, f"the next write got {write} after {write.seconds:.1f} s"
