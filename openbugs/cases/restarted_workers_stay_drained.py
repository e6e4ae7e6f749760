"""Workers that were stopped together, and start without coordinators, take each other for drained and have no standbys."""

import signal
import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v)", on=i) for i in range(3)]
    for t in tenants:
        c.await_standbys(t)
    for worker in c.workers:
        worker.process.send_signal(signal.SIGKILL if w.control else signal.SIGTERM)
    for worker in c.workers:
        worker.process.wait()
    c.kill(*c.coordinators)
    for worker in c.workers:
        worker.start()
    assert until(lambda: all(worker.is_ready() for worker in c.workers), 30)
    for t in tenants:
        t.do("INSERT INTO t VALUES (1)")
    time.sleep(15)
    standbys = [len(c.show(t).get("standbys") or []) for t in tenants]
    states = [[n["state"] for n in c.must("GET", "/v1/nodes", via=i)["nodes"] if n["role"] == "worker"] for i in range(3)]
    return standbys == [
        2,
        2,
        2,
    ], f"15 s after all were ready, the tenants had {standbys} standbys, and the workers saw each other as {states}"
