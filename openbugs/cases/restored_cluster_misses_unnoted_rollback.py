"""A restored cluster has a bad migration's rows in a tenant that was rolled back by hand after its last backup."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backups")
    place.mkdir()
    acme = old.tenant("acme", "CREATE TABLE t AS SELECT 7 x")
    w.must(old, "migrate", "add", w.migration("1_cents", "UPDATE t SET x = x * 1000"))
    took = old.must("GET", acme.path)["txid"]
    w.must(old, "backup", "run", place)
    w.must(old, "tenant", "restore", "acme", "--at-txid", str(took - 1), "--yes")
    if w.control:
        w.must(old, "backup", "run", place)
    old.kill(*old.nodes)

    new = w.cluster()
    new.token = w.must(new, "backup", "restore-cluster", place).strip() or new.token
    w.cli(new, "migrate", "amend", "1_cents", w.migration("1_cents", "UPDATE t SET x = x * 100"))
    w.cli(new, "migrate", "resume", "1_cents")
    w.cli(new, "migrate", "release-all", "1_cents")
    acme = new.as_admin("acme")
    [(x,)] = acme.do("SELECT x FROM t")
    held = new.must("GET", acme.path).get("held")
    return bool(held) or x == 700, f"the tenant's hold is {held}, and 7 dollars are {x} cents"
