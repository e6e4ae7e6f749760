"""A worker that is cut off from storage misses a revocation, and goes on taking the token."""

import itertools

from rig import Verdict, World
from rig.system import firewall

SYMPTOM = r"write got 200 .*OUTCOME_UNKNOWN: the change is stored"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (0)", on=2)
    cluster.await_standbys(t)
    app = t.using(w.must(cluster, "token", "create", "app", "--scope", "sql").strip())
    app.do("INSERT INTO t VALUES (1)", via=2)
    if not w.control:  # with one standby, so that it can commit, and the other can't take over
        for cut, other in itertools.product(cluster.workers[1:], (cluster.workers[0], *cluster.stores, *cluster.coordinators)):
            for a, b in ((cut, other), (other, cut)):
                firewall("output", [f"ct mark {a.port} tcp {end} {b.port}-{b.port + 2} drop" for end in ("sport", "dport")])
    revoked = w.cli(cluster, "token", "revoke", "app")
    assert app.sql("SELECT 1").status == 401, revoked
    reply = app.insist("INSERT INTO t VALUES (2)", via=2, seconds=10)
    assert reply.good or reply.status == 401, reply
    return not reply.good, f"the revoked token's write got {reply}, after {revoked}"
