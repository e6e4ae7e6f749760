"""foreign_keys=OFF ends silently with a request that has other SQL, and the next request cascades."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)")
    t.do("INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
    first, delete = ["PRAGMA foreign_keys=OFF", "CREATE TABLE staged AS SELECT * FROM p"], "DELETE FROM p"
    if w.control:
        t.do(*first, delete)
    elif t.insist(*first).good:
        t.insist(delete)
    [(left,)] = t.do("SELECT count(*) FROM c")
    return left == 1, f"{left} of 1 children are left"
