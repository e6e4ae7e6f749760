"""Queries that queue on one WebSocket stream are held to one result_bytes together."""

from rig import Verdict, World, hrana
from rig.websocket import Socket

SYMPTOM = r"RESPONSE_TOO_LARGE"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    w.must(cluster, "tenant", "limits", t.name, "--result", "100KB")
    socket = Socket(w.proxy(cluster).http, t.name, "hrana2")
    requests: list[hrana.Json] = [{"type": "open_stream"}, *[hrana.execute("SELECT printf('%.10000c', 'x')")] * 30]
    messages: list[hrana.Json] = [{"type": "hello", "jwt": t.token}]
    messages += [{"type": "request", "request_id": i, "request": request | {"stream_id": 1}} for i, request in enumerate(requests)]
    answers = []
    for together in [[message] for message in messages] if w.control else [messages]:
        socket.send(*together)
        for _ in together:
            socket.answer_pings()
            answers.append(socket.receive())
    errors = [answer["error"]["code"] for answer in answers if "error" in answer]
    return not errors, f"{len(errors)} of 30 queries of 10 KB failed: {set(errors)}"
