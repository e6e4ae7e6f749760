"""A worker that dies just as an import ends leaves its tenant in a group that was deleted meanwhile."""

import select
import time
from functools import partial

from rig import Verdict, World, background, web

# An import begins only once its first bytes have come.
DUMP = b"BEGIN TRANSACTION;\nCREATE TABLE t(v);\n" + b"INSERT INTO t VALUES(1);\n" * 500 + b"COMMIT;\n"


def check(w: World) -> Verdict:
    c = w.cluster()
    uploads = {f"kind-{i}": web.connect(c.workers[0].http) for i in range(16)}  # many, since the moment is short
    for name in uploads:
        c.must("PUT", f"/v1/groups/{name}")
    for name, conn in uploads.items():
        headers = {"Authorization": "Bearer " + c.token, "Content-Type": "application/sql", "Content-Length": str(len(DUMP))}
        conn.request("PUT", f"/v1/tenants/{name}?group={name}", DUMP[:-1], headers)
    time.sleep(1)
    for deletion in [background(partial(c.must, "DELETE", f"/v1/groups/{name}", via=1)) for name in uploads]:
        deletion.result()
    for conn in uploads.values():
        conn.send(DUMP[-1:])
    if w.control:
        for conn in uploads.values():
            conn.getresponse()
    else:
        select.select([conn.sock for conn in uploads.values()], [], [])
        c.kill(c.workers[0])
    tenants = c.must("GET", "/v1/tenants", via=1)["tenants"]
    assert tenants, "no import ended"
    missing = {t["group"] for t in tenants} - {g["name"] for g in c.must("GET", "/v1/groups", via=1)["groups"]}
    return not missing, f"{len(missing)} of {len(tenants)} tenants are in a group that doesn't exist"
