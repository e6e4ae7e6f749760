"""AUTOINCREMENT gives an id twice after a schema statement that committed nothing."""

from rig import Stream, Verdict, World

ADD = "INSERT INTO jobs DEFAULT VALUES RETURNING id"


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT)")
    s, reader = Stream(t), t.using(c.must("POST", t.path + "/tokens", {"read_only": True})["token"])
    s.do("BEGIN CONCURRENT", ADD)
    s.do("COMMIT")
    given = s.do("BEGIN CONCURRENT", ADD)
    reader.sql("SELECT 1" if w.control else "SELEC 1")
    other = t.do(ADD)
    t.do(("DELETE FROM jobs WHERE id = ?", [other[0][0]]))
    commit = s.sql("COMMIT")
    return not commit.good or given != other, f"one transaction was given {given} and got {commit}, and another committed {other}"
