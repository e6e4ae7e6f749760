"""One pipeline within request_bytes takes a worker far past --memory."""

import json

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster("--memory", "512MB")
    request = json.dumps({"type": "execute", "stmt": {"sql": "SELECT 1" + " " * 100_000 * w.control}}, separators=(",", ":"))
    requests = ",".join([request] * ((31 << 20) // (len(request) + 1)))
    got = c.tenant("acme").post(f'{{"requests":[{requests}]}}'.encode(), timeout=90)
    assert got.status, got
    peak = c.workers[0].peak_mb
    return peak <= 512, f"with --memory 512MB, 31 MiB of queries got {got.status}, and the writer peaked at {peak} MB"
