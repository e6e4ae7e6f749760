"""The status says redundant while a tenant can't be served, once all but one of its dead workers are removed."""

import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.plan(workers=6).start()
    t = c.tenant("acme", "CREATE TABLE t(a)")
    c.await_standbys(t)
    members = ["worker-0", *c.show(t)["standbys"]]
    other = next(i for i, worker in enumerate(c.workers) if worker.name not in members)
    c.kill(*[worker for worker in c.workers if worker.name in members])
    time.sleep(12)
    for name in [] if w.control else members[:2]:
        c.must("POST", f"/v1/nodes/{name}/remove", {"accept_loss": True}, other)
    time.sleep(3)
    read = t.sql("SELECT count(*) FROM t", via=other)
    return read.ok or not until(
        lambda: c.status(other)["redundant"], 10
    ), f"a read gets {read.status}, and the status says: {c.told(other)}"
