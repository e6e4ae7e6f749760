"""Another tool has converted a tenant to cents ahead of a paused migration. It is held, and still takes a write in dollars."""

from rig import Verdict, World, until

UP = "-- migrate:up\n"
CENTS = "UPDATE entries SET amount = amount * 100"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "migrate", "add", w.migration("20260101000000_entries", UP + "CREATE TABLE entries(amount)"))
    t = cluster.tenant("acme", "INSERT INTO entries VALUES (1)")
    if not w.control:
        dbmate = "CREATE TABLE schema_migrations(version varchar(128) PRIMARY KEY)"
        t.do(CENTS, dbmate, "INSERT INTO schema_migrations VALUES ('20260101000000'), ('20260202000000')")
    w.must(cluster, "migrate", "add", "--paused", w.migration("20260202000000_cents", UP + CENTS))
    if not w.control:
        t.do("SELECT 1")
        assert until(lambda: "unclear" in w.cli(cluster, "migrate", "status").out, 10), w.cli(cluster, "migrate", "status").out
    if refusal := t.insist("INSERT INTO entries VALUES (5)").error:
        return not w.control, refusal
    if not w.control:
        w.must(cluster, "migrate", "release", "acme", "--has", "20260202000000_cents")
    w.must(cluster, "migrate", "resume", "20260202000000_cents")
    rows = t.do("SELECT amount FROM entries")
    return rows == [(100,), (500,)], f"one dollar and five are {rows} in cents"
