"""A token with only the scope `create` sets a tenant's limits, by importing it."""

import contextlib
import sqlite3
from urllib.parse import quote

from rig import Verdict, World, web

LIMITS = '{"sql_time_ms":86400000}'


def check(w: World) -> Verdict:
    c, file = w.cluster(), w.path("acme.db")
    with contextlib.closing(sqlite3.connect(file)) as db:
        db.execute("CREATE TABLE t(v)")
    token, port = w.must(c, "token", "create", "sign-ups", "--scope", "create").strip(), c.workers[0].http
    query = "" if w.control else "?limits=" + quote(LIMITS)
    reply = web.send(port, "PUT", "/v1/tenants/acme" + query, token, file.read_bytes(), {"Content-Type": "application/vnd.sqlite3"})
    if w.control:
        reply = web.send(port, "PUT", "/v1/tenants/acme/limits", token, LIMITS.encode())
    return reply.status == 403, f"setting limits got {reply}"
