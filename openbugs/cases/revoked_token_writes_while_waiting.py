"""A waiting write still applies after its named token has been revoked."""

import time

from rig import Stream, Verdict, World, background


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(id)")
    support = t.using(c.named_token("support"))
    leaked, holder = t if w.control else t.using(c.named_token("leaked")), Stream(support)
    holder.do("BEGIN IMMEDIATE")
    waiting = background(lambda: leaked.sql("INSERT INTO t VALUES (1)"))
    time.sleep(1)
    c.must("DELETE", t.path + "/tokens" if w.control else "/v1/tokens/named/leaked")
    assert leaked.sql("SELECT 1").status == 401
    holder.sql("COMMIT")
    got, rows = waiting.result(), support.do("SELECT * FROM t")
    return not rows, f"a waiting INSERT got {got} after its token was revoked, and left {rows}"
