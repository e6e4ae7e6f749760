"""`backup restore` of a snapshot from before a migration doesn't hold the tenant, so its first read runs that migration again."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("001_books", "CREATE TABLE t(v);"))
    acme = c.tenant("acme", "INSERT INTO t VALUES (1), (2), (3)")
    txid, place = c.show(acme)["txid"], w.path("place")
    place.mkdir()
    w.must(c, "backup", "run", place)
    w.must(c, "migrate", "add", w.migration("002_bad", "DELETE FROM t;"))
    point = ["--at-txid", str(txid)] if w.control else []  # the very same content
    said = w.must(c, "backup", "restore", place, "acme", "--as", "rescued", *point)
    rows = c.as_admin("rescued").do("SELECT count(*) FROM t")
    return rows == [(3,)], f"it said {said!r}, and the restored tenant has {rows} of 3 rows"
