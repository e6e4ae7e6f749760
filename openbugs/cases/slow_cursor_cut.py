"""A cursor or an export that is read slowly, but without a break, is cut off."""

import http.client
import socket
import time

from rig import Verdict, World, each, fill, web
from rig.system import sh


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", fill(30_000, "hex(randomblob(500))"))
    rate, cursor = 200_000 if w.control else 10_000, {"batch": {"steps": [{"stmt": {"sql": "SELECT * FROM t"}}]}}
    sh("ip link set lo mtu 65536")

    def comes_whole(request: tuple[int, str, str, web.Body]) -> bool:
        port, method, path, body = request
        conn = web.connect(port)
        conn.sock = socket.socket()
        conn.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)  # so that each read moves bytes on the wire
        conn.sock.connect(("127.0.0.1", port))
        answer, end = web.start(conn, method, path, c.token, body), time.monotonic() + 80
        assert answer.status == 200
        try:
            while time.monotonic() < end:
                answer.read(rate // 10)
                time.sleep(0.1)
            return b'"error"' not in answer.read()[-400:]
        except (OSError, http.client.HTTPException):
            return False

    worker, proxy = c.workers[0].http, w.proxy(c.workers[0])
    whole = each(
        comes_whole,
        [
            (worker, "POST", "/db/acme/v3/cursor", cursor),
            (proxy, "POST", "/db/acme/v3/cursor", cursor),
            (worker, "GET", t.path + "/export", None),
        ],
    )
    return all(whole), f"read at {rate // 1000} kB/s, whether the cursor, the proxy's cursor and the export came whole: {whole}"
