"""A blind insert in a writer's first concurrent transaction conflicts with an ordinary transaction's."""

from rig import Stream, Verdict, World


def check(w: World) -> Verdict:
    t, insert = w.cluster().tenant("acme", "CREATE TABLE entries(id INTEGER PRIMARY KEY)"), "INSERT INTO entries DEFAULT VALUES"
    if w.control:
        Stream(t).do("BEGIN CONCURRENT", "SELECT 1")
    ordinary, concurrent = Stream(t), Stream(t)
    ordinary.do("BEGIN IMMEDIATE", insert)
    concurrent.do("BEGIN CONCURRENT", insert)
    ordinary.do("COMMIT")
    commit = concurrent.sql("COMMIT")
    return commit.good, f"the concurrent COMMIT got {commit}"
