"""A fork from between a bad migration and its rollback counts as having the amended migration."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    acme = cluster.tenant("acme", "CREATE TABLE t AS SELECT 7 x")
    w.must(cluster, "migrate", "add", w.migration("1_cents", "UPDATE t SET x = x * 1000"))
    acme.do("SELECT x FROM t")
    took = cluster.must("GET", acme.path)["txid"]
    w.must(cluster, "migrate", "roll-back", "1_cents", "--yes")
    w.must(cluster, "migrate", "amend", "1_cents", w.migration("1_cents", "UPDATE t SET x = x * 100"))
    w.must(cluster, "migrate", "resume", "1_cents")
    w.must(cluster, "migrate", "release-all", "1_cents")
    acme.do("SELECT x FROM t")
    w.must(cluster, "tenant", "fork", "acme", "fork", *([] if w.control else ["--at-txid", str(took)]))
    fork = cluster.as_admin("fork")
    [(x,)] = fork.do("SELECT x FROM t")
    held = cluster.must("GET", fork.path).get("held")
    return bool(held) or x == 700, f"the fork's hold is {held}, and 7 dollars are {x} cents"
