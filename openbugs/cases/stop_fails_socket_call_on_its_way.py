"""A call that is on its way over a WebSocket fails when its proxy stops."""

from rig import Verdict, World, hrana
from rig.websocket import Socket

SYMPTOM = r"UNAVAILABLE: the server is stopping"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    proxy = w.proxy(cluster)
    socket = Socket(proxy.http, t.name, "hrana2")

    def ask(*messages: hrana.Json) -> str:
        """Sends the messages, which must succeed, and returns the reason if the socket closes instead."""
        socket.send(*messages)
        for _ in messages:
            answer = socket.receive()
            if answer["type"] == "hello_error":
                assert "stopping" in answer["error"]["message"], answer
                return str(answer["error"]["message"])
            assert answer["type"].endswith("_ok"), answer
        return ""

    requests: list[hrana.Json] = [{"type": "open_stream"}, hrana.execute("INSERT INTO t VALUES (1)"), {"type": "close_stream"}]
    call = [{"type": "request", "request_id": i, "request": request | {"stream_id": 1}} for i, request in enumerate(requests)]
    assert not ask({"type": "hello", "jwt": t.token}, *call)

    if not w.control:
        proxy.process.terminate()
        # This wait stands for the next call's time on the network: the client has answered each ping, but not read the close yet.
        socket.answer_pings()
    closed = ask(*call)
    assert t.do("SELECT count(*) FROM t") == [(1 if closed else 2,)], "the rows aren't those of the calls that were answered"
    return not closed, f"the second call got {closed or 'its answer'}"
