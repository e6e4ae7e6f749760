"""The first BEGIN of @tursodatabase/serverless 1.1.3 is refused as a replica's."""

import json

from rig import Verdict, World

SYMPTOM = r"SQLITE_MISUSE: a replica of @tursodatabase/sync can"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "turso-sync")
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    requests = [{"type": "sequence", "sql": "BEGIN IMMEDIATE"}]
    baton = t.post({"requests": [{"type": "sequence", "sql": "SELECT 1"}]}).json["baton"] if w.control else None
    reply = t.post(json.dumps({"baton": baton, "requests": requests}, separators=(",", ":")).encode())
    assert reply.ok, reply
    return reply.json["results"][0]["type"] == "ok", f"the BEGIN got {reply}"
