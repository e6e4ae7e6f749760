"""A proxy that knew a deleted tenant loses the transactions of its namesake."""

from rig import Stream, Tenant, Verdict, World


def check(w: World) -> Verdict:
    c = w.cluster()
    t = Tenant("acme", c.token, [w.proxy(c.workers[0]) for _ in range(2)])
    c.must("PUT", t.path)
    if not w.control:
        t.do("SELECT 1", via=1)
    c.must("DELETE", t.path)
    c.must("PUT", t.path)
    s = Stream(t)
    s.do("CREATE TABLE entries(cents)", "BEGIN IMMEDIATE")
    s.via = 1
    insert = s.sql("INSERT INTO entries VALUES (100)")
    return insert.good, f"the transaction's INSERT through the other proxy got {insert}"
