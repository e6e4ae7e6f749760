"""After a failed script of libsql-client-go, the rest of its transaction commits statement by statement."""

from rig import Stream, Verdict, World
from rig.hrana import Json


def script(*statements: str) -> Json:
    """Returns the batch that the client makes of a script: each step runs if the last succeeded, and otherwise a ROLLBACK does."""
    steps = [{"stmt": {"sql": sql}, "condition": {"type": "ok", "step": i - 1} if i else None} for i, sql in enumerate(statements)]
    undo = {"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "not", "cond": {"type": "ok", "step": len(steps) - 1}}}
    return {"type": "batch", "batch": {"steps": [*steps, undo]}}


def check(w: World) -> Verdict:
    t, bad = w.cluster().tenant("acme", "CREATE TABLE entries(cents NOT NULL)"), "INSERT INTO entries VALUES (NULL)"
    s = Stream(t)
    s.do("BEGIN", "INSERT INTO entries VALUES (-100)")
    s.send(script("SELECT 1", bad) if w.control else script("BEGIN", bad, "COMMIT"))
    s.sql("INSERT INTO entries VALUES (100)")
    commit, rows = s.sql("COMMIT"), t.do("SELECT * FROM entries")
    return not rows, f"the COMMIT got {commit}, and the rows are {rows}"
