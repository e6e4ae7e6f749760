"""The first query after an upgrade wakes a cold tenant whose virtual column will read otherwise."""

from rig import Verdict, World
from rig.saved import restored

SYMPTOM = r"from \d+ to \d+$"


def check(w: World) -> Verdict:
    cluster = restored(w, "backup-0.3.0")
    t = cluster.as_admin("steady" if w.control else "changing")
    before = cluster.show(t)["lease"]
    w.must(cluster, "query", "--all", "SELECT count(*) FROM sqlite_schema")
    after = cluster.show(t)["lease"]
    return after == before, f"the query took the lease from {before} to {after}"
