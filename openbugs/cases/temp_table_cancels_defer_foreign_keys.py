"""On a stream with a temporary table, PRAGMA defer_foreign_keys before BEGIN does nothing."""

from rig import Stream, Verdict, World


def check(w: World) -> Verdict:
    s = Stream(w.cluster().tenant("acme", "CREATE TABLE parent(id INTEGER PRIMARY KEY)", "CREATE TABLE child(parent REFERENCES parent)"))
    if not w.control:
        s.do("CREATE TEMP TABLE scratch(x)")
    got = s.sql("PRAGMA defer_foreign_keys = ON", "BEGIN", "INSERT INTO child VALUES (1)", "INSERT INTO parent VALUES (1)", "COMMIT")
    return got.good, f"a child before its parent got {got}"
