"""A worker without storage and coordinators takes a revoked token for as long as that lasts."""

import time

from rig import Verdict, World
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.cluster()
    job = c.tenant("acme", "CREATE TABLE t(v)").using(c.named_token("job"))
    job.do("SELECT 1", via=2)
    if not w.control:
        cut([c.workers[2]], c.stores + c.coordinators)
    time.sleep(6)
    revoked = c.call("DELETE", "/v1/tokens/named/job")
    if not revoked.ok or "worker-2" in str(revoked):
        return True, f"the revocation got {revoked}"
    time.sleep(20)
    late = job.sql("INSERT INTO t VALUES (1)", via=2)
    return not late.good, f"20 s after its revocation, the token got {late} through worker-2"
