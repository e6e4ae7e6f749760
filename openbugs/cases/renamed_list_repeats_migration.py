"""Sequelize's list has another name, and its statements are sent to a tenant that has taken its migration from Paddock."""

from rig import Verdict, World

SYMPTOM = r"are \[\(50000,\)\]"
CENTS = "UPDATE entries SET amount = amount * 100"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    table = "SequelizeMeta" if w.control else "done"
    t = cluster.tenant("acme", "CREATE TABLE entries AS SELECT 5 amount", f"CREATE TABLE {table} AS SELECT '1-entries.js' name")
    if (added := w.cli(cluster, "migrate", "add", w.migration("2_cents", CENTS), "--has", "none")).code:
        assert "adds nothing to" in str(added.out + added.err), added
        return True, "the migration was refused"
    if not t.do(f"SELECT 1 FROM {table} WHERE name = '2-cents.js'"):
        t.insist("BEGIN", CENTS, f"INSERT INTO {table} VALUES ('2-cents.js')", "COMMIT")
    rows = t.do("SELECT amount FROM entries")
    return rows == [(500,)], f"five dollars are {rows} in cents"
