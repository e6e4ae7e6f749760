"""An ALTER TABLE is refused because a column's name contains that of the table of fixes."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")
    column = "seen" if w.control else "libsql_fixes_seen"
    result = t.sql(f"ALTER TABLE t ADD {column}").results[0]
    assert not result or "SQLITE_AUTH" in str(result), result
    return not result, f"adding the column gave {result or 'no error'}"
