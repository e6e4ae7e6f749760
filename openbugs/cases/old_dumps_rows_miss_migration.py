"""Rows that were dumped in dollars are loaded after a migration to cents."""

from rig import Verdict, World

SYMPTOM = r"are \[\(5,\)\]"
ROWS = "INSERT INTO entries VALUES(5);"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "migrate", "add", w.migration("1_entries", "CREATE TABLE entries(amount)"))
    t = cluster.tenant("acme", ROWS if w.control else "SELECT 1")
    w.must(cluster, "migrate", "add", w.migration("2_cents", "UPDATE entries SET amount = amount * 100"))
    if not w.control and (refusal := t.insist(ROWS).error):
        return True, refusal
    rows = t.do("SELECT amount FROM entries")
    return rows == [(500,)], f"five dollars are {rows} in cents"
