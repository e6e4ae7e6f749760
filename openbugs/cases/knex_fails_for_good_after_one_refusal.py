"""A refused write ends its WebSocket stream, which Knex never replaces."""

from rig import Verdict, World, hrana
from rig.websocket import Socket


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.must("PUT", t.path + "/limits", {"request_bytes": 2000})
    socket = Socket(cluster.workers[0].http, t.name, "hrana2")

    def ask(request: hrana.Json) -> str:
        """Returns the code of the request's error, if any."""
        socket.send({"type": "request", "request_id": 1, "request": request | {"stream_id": 1}})
        return str(socket.receive().get("error", {}).get("code", ""))

    socket.send({"type": "hello", "jwt": t.token})
    assert socket.receive()["type"] == "hello_ok"
    assert not ask({"type": "open_stream"})
    refusal = ask(hrana.execute(("INSERT INTO t VALUES (?)", ["x" * (1 if w.control else 3000)])))
    assert refusal == ("" if w.control else "TOO_LARGE"), refusal
    later = ask(hrana.execute("SELECT 1"))
    assert later in ("", "STREAM_EXPIRED"), later
    return not later, f"the stream's next query got {later or 'its answer'}"
