"""A call that is on its way over a WebSocket fails when its proxy stops."""

import json
import socket

from rig import Node, Verdict, World, hrana, until
from rig.tenant import Tenant


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    proxy = Node("proxy", w.path("proxy"), next(w.ports))
    proxy.argv = [w.binary, "proxy", "--url", cluster.workers[0].url, "--listen", f"127.0.0.1:{proxy.http}"]
    proxy.start()
    assert until(lambda: Tenant(t.name, t.token, [proxy.http]).sql("SELECT 1").good, 30), "the proxy doesn't serve"
    conn = socket.create_connection(("127.0.0.1", proxy.http), 40)
    incoming = conn.makefile("rb")

    def ask(*messages: hrana.Json) -> str:
        """Sends the messages, which must succeed, and returns the reason if the socket closes instead."""
        texts = [json.dumps(message).encode().ljust(126) for message in messages]  # so that each length takes two bytes
        conn.sendall(b"".join(b"\x81\xfe" + len(text).to_bytes(2) + bytes(4) + text for text in texts))
        for _ in messages:
            size = incoming.read(2)[1]
            payload = incoming.read(size if size < 126 else int.from_bytes(incoming.read(2)))
            answer = json.loads(payload)
            if answer["type"] == "hello_error":
                assert "stopping" in answer["error"]["message"], payload
                return str(answer["error"]["message"])
            assert answer["type"].endswith("_ok"), payload
        return ""

    conn.sendall(
        b"GET /db/acme/ HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: hrana2\r\n\r\n"
    )
    while incoming.readline().strip():
        pass
    requests: list[hrana.Json] = [{"type": "open_stream"}, hrana.execute("INSERT INTO t VALUES (1)"), {"type": "close_stream"}]
    call = [{"type": "request", "request_id": i, "request": request | {"stream_id": 1}} for i, request in enumerate(requests)]
    assert not ask({"type": "hello", "jwt": t.token}, *call)

    if not w.control:
        proxy.process.terminate()
        # This wait stands for the next call's time on the network: the client has answered each ping, but not read the close yet.
        while incoming.peek(1)[0] == 0x89:
            ping = incoming.read(incoming.read(2)[1])
            conn.sendall(bytes([0x8A, 0x80 | len(ping)]) + bytes(4) + ping)
    closed = ask(*call)
    assert t.do("SELECT count(*) FROM t") == [(1 if closed else 2,)], "the rows aren't those of the calls that were answered"
    return not closed, f"the second call got {closed or 'its answer'}"
