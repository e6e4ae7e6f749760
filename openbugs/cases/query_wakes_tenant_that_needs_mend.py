"""The first query after an upgrade wakes a cold tenant whose virtual column will read otherwise."""

from rig import Verdict, World
from rig.levels import unfinished
from rig.saved import imported


def check(w: World) -> Verdict:
    cluster = unfinished(w)
    t = imported(w, "replaced-float" if w.control else "negative-zero-0.3.0", cluster)
    cluster.must("POST", t.path + "/sleep")
    w.must(cluster, "upgrade", "finish")
    cluster.await_well()
    before = cluster.show(t)["lease"]
    w.must(cluster, "query", "--all", "SELECT count(*) FROM sqlite_schema")
    after = cluster.show(t)["lease"]
    return after == before, f"the query took the lease from {before} to {after}"
