"""An application that shares a tool's named token connects, and the tool's REPLACE cascades."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)")
    t.do("INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
    shared = t.using(w.must(cluster, "token", "create", "shared", "--scope", "sql").strip())
    shared.do("PRAGMA foreign_keys=OFF")
    (t if w.control else shared).do("PRAGMA foreign_keys=ON")
    shared.insist("REPLACE INTO p VALUES (1)")
    [(left,)] = t.do("SELECT count(*) FROM c")
    return left == 1, f"{left} of 1 children are left"
