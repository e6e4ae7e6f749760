"""The operator goes on with a copy of storage from before a revocation."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.must("POST", t.path + "/sleep")
    app = t.using(w.must(cluster, "token", "create", "app", "--scope", "sql").strip())
    if w.control:
        w.must(cluster, "token", "revoke", "app")
    cluster.copy_disks(*cluster.stores)
    if not w.control:
        w.must(cluster, "token", "revoke", "app")
    cluster.kill(*cluster.workers, *cluster.stores)
    for store in cluster.stores:
        store.restore_disk()
        store.start()
    cluster.start_workers_without_marks()
    cluster.must("POST", "/v1/accept-loss", {"all": True})
    reply = app.insist("INSERT INTO t VALUES (1)")
    assert reply.good or reply.status == 401, reply
    return not reply.good, f"the revoked token's write got {reply}"
