"""A program stops at the refusal of its foreign_keys=OFF, and leaves cascades refused."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)")
    t.do("INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
    t = t.using(w.must(cluster, "tenant", "token", "acme").strip())
    if not w.control:
        t.insist("PRAGMA foreign_keys=OFF")
    good = t.insist("DELETE FROM p").good
    return good, f"a later DELETE succeeded: {good}"
