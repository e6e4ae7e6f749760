"""A tenant that has taken no migration yet can put a name into libsql_migrations, and then never takes that one."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE entries AS SELECT 5 AS amount")
    if not w.control:
        t.sql(
            "CREATE TABLE libsql_migrations(name TEXT PRIMARY KEY, applied_at TEXT)",
            "INSERT INTO libsql_migrations VALUES ('1_cents', 'x')",
        )
    w.cli(c, "migrate", "add", w.migration("1_cents", "UPDATE entries SET amount = amount * 100;"))
    amount, halted = t.do("SELECT amount FROM entries"), c.must("GET", "/v1/migrations")
    return amount == [(500,)] or bool(
        halted.get("held") or halted.get("failures")
    ), f"after the migration to cents, the amount of 5 is {amount}"
