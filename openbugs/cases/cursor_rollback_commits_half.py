"""After a long cursor with a conditional ROLLBACK, half a transaction commits."""

import json

from rig import Stream, Verdict, World, fill


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE entries(cents)", "CREATE TABLE t(x)", fill(2000, "hex(randomblob(100))"))
    s = Stream(t)
    s.do("BEGIN CONCURRENT", "INSERT INTO entries VALUES (-100)")
    steps = [
        {"stmt": {"sql": "SELECT * FROM t" + " LIMIT 10" * w.control}},
        {"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "error", "step": 0}},
    ]
    s.baton = json.loads(t.post({"baton": s.baton, "batch": {"steps": steps}}, to="cursor").body.partition(b"\n")[0])["baton"]
    s.sql("INSERT INTO entries VALUES (100)")
    commit, rows = s.sql("COMMIT"), t.do("SELECT * FROM entries")
    return len(rows) != 1, f"the COMMIT got {commit}, and the rows are {rows}"
