"""A worker's crash loses the audit events that it hasn't stored, which with storage down is all of them."""

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE salaries AS SELECT 1 AS v", on=1)
    support = t.using(c.named_token("support"))
    support.do("SELECT 1")
    c.await_standbys(t)
    c.kill(*c.stores)
    update = support.sql("UPDATE salaries SET v = 2")
    if not update.good:
        return True, f"the UPDATE got {update}"
    if not w.control:
        c.workers[0].kill()
    for node in c.nodes:
        if not node.running:
            node.start()
    c.await_well()
    logged = until(lambda: "UPDATE salaries" in str(c.audit("tenant=acme")), 8)
    return logged, f"the UPDATE was applied, and the audit log {'has' if logged else 'lacks'} it"
