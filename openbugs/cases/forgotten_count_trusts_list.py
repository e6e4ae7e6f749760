"""After a restore to before its last 128 changes of count, a tenant goes by a row that its SQL put in its list, and misses a migration."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("1_books", "CREATE TABLE e(amount); INSERT INTO e VALUES(5);"))
    t = c.tenant("acme")
    before = t.insist("INSERT INTO libsql_migrations VALUES('2_cents', '')").headers["Paddock-Txid"]
    w.must(c, "migrate", "add", w.migration("2_cents", "UPDATE e SET amount = amount * 100;"))
    now = t.insist("SELECT amount FROM e")
    assert now.rows == [(500,)], now
    for _ in range(10 if w.control else 130):
        c.must("POST", t.path + "/restore", {"at_txid": int(now.headers["Paddock-Txid"])})

    held = c.must("POST", t.path + "/restore", {"at_txid": int(before)}).get("held")
    w.must(c, "migrate", "release", t.name, "--has", "1_books")
    rows = t.do("SELECT amount FROM e")
    return rows == [(500,)], f"it was held as {held}, and after its release has {rows} and {c.show(t)['migration']} migrations"
