"""A WebSocket that is never quiet has a call fail when its server stops."""

import json
import socket
import time

from rig import Verdict, World, background, hrana


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t, server = cluster.tenant("acme", "CREATE TABLE t(v)"), cluster.workers[1]
    conn = socket.create_connection(("127.0.0.1", server.http), 40)
    incoming = conn.makefile("rb")

    def ask(*messages: hrana.Json) -> str:
        """Sends the messages, which must succeed, and returns the reason if the socket closes instead."""
        texts = [json.dumps(message).encode().ljust(126) for message in messages]  # so that each length takes two bytes
        conn.sendall(b"".join(b"\x81\xfe" + len(text).to_bytes(2) + bytes(4) + text for text in texts))
        for _ in messages:
            kind, size = incoming.read(2)
            payload = incoming.read(size if size < 126 else int.from_bytes(incoming.read(2)))
            if kind == 0x88:
                return payload[2:].decode()
            assert json.loads(payload)["type"].endswith("_ok"), payload
        return ""

    def stop() -> None:
        time.sleep(1)
        server.process.terminate()

    conn.sendall(
        b"GET /db/acme/ HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: hrana2\r\n\r\n"
    )
    while incoming.readline().strip():
        pass
    assert not ask({"type": "hello", "jwt": t.token})

    requests: list[hrana.Json] = [{"type": "open_stream"}, hrana.execute("INSERT INTO t VALUES (1)"), {"type": "close_stream"}]
    call = [{"type": "request", "request_id": i, "request": request | {"stream_id": 1}} for i, request in enumerate(requests)]
    if not w.control:
        background(stop)
    done, end = 0, time.monotonic() + 10
    while not (closed := ask(*call)):
        done += 1
        if time.monotonic() > end:
            break
    assert t.do("SELECT count(*) FROM t") == [(done,)], "a call that got no answer was run"
    return not closed, f"{done} calls succeeded, and then {closed or 'the client stopped'}"
