"""A tenant is converted by hand, and exported before its operator has said so."""

from rig import Verdict, World

SYMPTOM = r"are \[\(50000,\)\]"
CENTS = "UPDATE entries SET amount = amount * 100"


def check(w: World) -> Verdict:
    cluster, copy = w.cluster(), w.path("copy.db")
    w.must(cluster, "migrate", "add", w.migration("1_entries", "CREATE TABLE entries AS SELECT 5 amount"))
    w.must(cluster, "migrate", "add", w.migration("2_cents", CENTS), "--paused")
    cluster.tenant("acme", CENTS)
    steps = [("tenant", "export", "acme", str(copy)), ("migrate", "release", "acme", "--has", "2_cents")]
    for step in reversed(steps) if w.control else steps:
        w.must(cluster, *step)
    w.must(cluster, "migrate", "resume", "2_cents")
    w.must(cluster, "tenant", "import", "copy", copy)
    rows = cluster.as_admin("copy").do("SELECT amount FROM entries")
    return rows == [(500,)], f"five dollars are {rows} in cents"
