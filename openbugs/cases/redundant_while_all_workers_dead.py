"""The status says redundant while all of a tenant's workers are dead."""

import time

from rig import S3, Verdict, World, each, until


def check(w: World) -> Verdict:
    s3 = S3()
    c = w.plan(workers=5, s3=s3).start()
    each(lambda i: c.must("PUT", f"/v1/tenants/a{i}"), range(1200), 4)
    t = c.tenant("zed", "CREATE TABLE t(x)")
    c.await_standbys(t)
    members = ["worker-0", *c.show(t)["standbys"]]
    left = next(i for i, worker in enumerate(c.workers) if worker.name not in members)
    if not w.control:
        s3.hook = lambda method, *_: time.sleep(0.1) if method == "GET" else None
    c.kill(*[worker for worker in c.workers if worker.name in members])
    time.sleep(3)
    until(lambda: "just stopped" not in c.told(left), 90, 1)
    redundant, read = until(lambda: c.status(left)["redundant"], 15, 1), t.sql("SELECT 1", via=left)
    assert not read.ok
    return not redundant, f"a read gets {read.status}, and the status says: {c.told(left)}"
