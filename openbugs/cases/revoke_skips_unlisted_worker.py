"""A revocation passes over a serving worker that is listed as down."""

import time

from rig import Verdict, World, revoking, until
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.cluster()
    clients = revoking.issue(c, c.tenant("acme", "CREATE TABLE t(v)"), via=2)
    if not w.control:
        cut([c.workers[2]], c.coordinators)
        assert until(lambda: ("worker-2", "down") in [(n["name"], n["state"]) for n in c.must("GET", "/v1/nodes")["nodes"]], 40)
        time.sleep(3)
    return revoking.revoke(c, clients, via=2)
