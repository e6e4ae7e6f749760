"""In one call, a program turns keys off and makes its first schema in the words of a dump. Then it loses its stream."""

from rig import Verdict, World
from rig.tenant import Stream


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "SELECT 1")
    tool = t.using(w.must(cluster, "token", "create", "tool", "--scope", "sql").strip())
    stream = Stream(tool)
    schema = "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)"
    script = "; ".join(["PRAGMA foreign_keys=OFF", "BEGIN" if w.control else "BEGIN TRANSACTION", *schema, "COMMIT"])
    assert stream.send({"type": "sequence", "sql": script}, {"type": "get_autocommit"}, headers={"Paddock-Public-Url": "none"}).ok
    stream.do("INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
    tool.insist("REPLACE INTO p VALUES (1)")
    [(left,)] = t.do("SELECT count(*) FROM c")
    return left == 1, f"{left} of 1 children are left"
