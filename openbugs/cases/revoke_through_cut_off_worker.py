"""A revocation through a cut-off worker succeeds, and healthy workers go on taking the token."""

import time

from rig import Verdict, World, revoking
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.cluster()
    clients = revoking.issue(c, c.tenant("acme", "CREATE TABLE t(v)", on=1), via=1)
    if not w.control:
        cut(c.workers[:1], c.workers[1:] + c.coordinators)
    time.sleep(8)
    return revoking.revoke(c, clients, via=1)
