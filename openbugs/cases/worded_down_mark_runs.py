"""A migration's down half runs if its `-- Down` has words after it."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c, mark = w.cluster(), "-- Down" if w.control else "-- Down (rollback)"
    t = c.tenant("acme", "CREATE TABLE entries AS SELECT 5")
    added = w.cli(
        c, "migrate", "add", w.migration("1_init", f"-- Up\nCREATE TABLE IF NOT EXISTS entries(amount);\n{mark}\nDROP TABLE entries;\n")
    )
    read = t.sql("SELECT * FROM entries")
    return read.good, f"`add` exited {added.code}, and a read got {read}"
