"""A tool that drops the tables which it doesn't know fails on the branch of a tenant that has had a fix."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    c.tenant("acme", "CREATE TABLE t(v)")
    if not w.control:
        w.must(c, "query", "--all", "--write", "--key", "mend", "UPDATE t SET v = 1")
    w.must(c, "tenant", "fork", "acme", "trial", "--branch")
    branch = c.as_admin("trial").using(c.must("POST", "/v1/tenants/trial/tokens")["token"])
    unknown = branch.do("SELECT name FROM sqlite_master WHERE type = 'table' AND name != 't'")
    push = branch.sql("ALTER TABLE t ADD COLUMN more", *(f'DROP TABLE "{name!s}"' for [name] in unknown))
    assert push.good or "SQLITE_AUTH" in push.error, push
    return push.good, f"the push got {push}"
