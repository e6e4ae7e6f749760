"""Two committed rows get the same AUTOINCREMENT id, when one comes from a concurrent transaction."""

from rig import Stream, Verdict, World

ADD = "INSERT INTO jobs DEFAULT VALUES RETURNING id"


def check(w: World) -> Verdict:
    c, doubled = w.cluster(), []
    for i, between in enumerate(["SELECT 1"] if w.control else ["PRAGMA optimize", "CREATE TABLE IF NOT EXISTS jobs(x)", "SELEC 1"]):
        t = c.tenant(f"t{i}", "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT)")
        s = Stream(t)
        s.do("BEGIN CONCURRENT", ADD)
        t.sql(between)
        other = t.do(ADD)
        t.do("DELETE FROM jobs")
        s.sql("COMMIT")
        if t.do("SELECT id FROM jobs") == other:
            doubled.append(between)
    return not doubled, f"an id was given twice after these: {doubled}"
