"""The first BEGIN of @tursodatabase/serverless 1.1.3 is refused as a replica's."""

import json

from rig import Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")
    requests = [{"type": "sequence", "sql": "BEGIN IMMEDIATE"}]
    if w.control:  # as later versions send it
        requests.append({"type": "get_autocommit"})
    reply = t.post(json.dumps({"baton": None, "requests": requests}, separators=(",", ":")).encode())
    assert reply.ok, reply
    return reply.json["results"][0]["type"] == "ok", f"the BEGIN got {reply}"
