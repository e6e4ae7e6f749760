"""A read-only token's sorted cursor fills the writer's disk, and the worker exits."""

import contextlib
import http.client

from rig import Load, Verdict, World, fill, until, web
from rig.system import mount_memory


def check(w: World) -> Verdict:
    c = w.plan()
    writer = c.workers[0]
    mount_memory(writer.folder, "1g")
    report = c.start().tenant("report", "CREATE TABLE t(id INTEGER PRIMARY KEY, note)", fill(1000, "i, hex(randomblob(2000))"))
    neighbours = [c.tenant(f"neighbour{i}", "CREATE TABLE t(a)") for i in range(4)]
    token = c.must("POST", report.path + "/tokens", {"read_only": True})["token"]
    rows = ((writer.free_mib << 20) - 70_000_000) // 4020
    sql = f"SELECT a.id, a.note FROM t a, t b WHERE (b.id - 1) * 1000 + a.id <= {rows}" + ("" if w.control else " ORDER BY a.id + b.id")
    cursor = web.start(web.connect(writer.http, 90), "POST", "/db/report/v3/cursor", token, {"batch": {"steps": [{"stmt": {"sql": sql}}]}})
    load = Load(neighbours, size=40_000, pause=0.01)
    with contextlib.suppress(OSError, http.client.HTTPException):
        until(lambda: cursor.read(100_000) and not writer.running, 25)  # at 1 MB a second
    exited = until(lambda: not writer.running, 3)
    return not exited, f"the neighbours got {load.stop()}, and the writer's last words are: {writer.last_words}"
