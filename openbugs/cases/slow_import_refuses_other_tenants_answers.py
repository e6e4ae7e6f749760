"""A dump with one long value stops half way through its upload, and another tenant asks for a large answer."""

import socket
import time

from rig import Verdict, World

SYMPTOM = r"got 429"


def check(w: World) -> Verdict:
    cluster = w.cluster("--memory", "512MB")
    other = cluster.tenant("other", "CREATE TABLE t AS SELECT printf('%.1000c', 'x') v FROM generate_series(1, 20000)")
    length = 1000 if w.control else 12_000_000
    dump = "CREATE TABLE t(v);\n" + f"INSERT INTO t VALUES ('{'x' * length}');\n" * (12_000_000 // length)
    head = f"PUT /v1/tenants/slow HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.token}\r\nContent-Type: application/sql\r\n"
    with socket.create_connection(("127.0.0.1", cluster.workers[0].http)) as upload:
        upload.sendall(f"{head}Content-Length: {len(dump) + 1}\r\n\r\n{dump[:-10]}".encode())
        time.sleep(2)
        reply = other.sql("SELECT * FROM t")
    return reply.good, f"the other tenant's query got {str(reply)[:200]}"
