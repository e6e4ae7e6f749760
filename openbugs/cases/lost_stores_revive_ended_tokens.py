"""The two stores that had a revocation lose their disks, and the operator accepts that."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.must("POST", t.path + "/sleep")
    app = t.using(w.must(cluster, "token", "create", "app", "--scope", "sql").strip())
    if w.control:
        w.must(cluster, "token", "revoke", "app")
    third = cluster.stores[2]
    third.kill()
    third.start()  # and catches up with all so far
    cluster.await_well()
    third.kill()
    if not w.control:
        w.must(cluster, "token", "revoke", "app")
    cluster.lose_two_stores()
    cluster.accept_lost_stores(cluster.token)
    cluster.kill(*cluster.workers)
    cluster.start_workers_without_marks()
    cluster.must("POST", "/v1/accept-loss", {"all": True})
    reply = app.insist("INSERT INTO t VALUES (1)")
    assert reply.good or reply.status == 401, reply
    return not reply.good, f"the revoked token's write got {reply}"
