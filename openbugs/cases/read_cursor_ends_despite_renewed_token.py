"""A WebSocket's long query ends when its first token expires, though a second hello has renewed that."""

import time
from typing import Any

from rig import Verdict, World, hrana
from rig.websocket import Socket

ROWS = 3000


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    first = w.must(cluster, "tenant", "token", t.name, "--expires-in", "1h" if w.control else "8s").strip()
    socket = Socket(cluster.workers[0].http, t.name, "hrana3")

    def ask(kind: str, **fields: Any) -> Any:
        socket.send({"type": "request", "request_id": 1, "request": {"type": kind, "stream_id": 1, "cursor_id": 1} | fields})
        return socket.receive()["response"]

    def greet(token: str) -> None:
        socket.send({"type": "hello", "jwt": token})
        assert socket.receive()["type"] == "hello_ok"

    greet(first)
    ask("open_stream")
    ask("open_cursor", batch={"steps": [{"stmt": {"sql": f"{hrana.series(ROWS)} SELECT zeroblob(500) FROM n"}}]})
    greet(t.token)
    time.sleep(10)
    entries, done = [], False
    while not done:
        fetched = ask("fetch_cursor", max_count=10)
        entries += fetched["entries"]
        done = fetched["done"]
    rows = sum(entry["type"] == "row" for entry in entries)
    return rows == ROWS, f"it gave {rows} of {ROWS} rows, and then {entries[-1]}"
