"""A writer whose link drops only large packets is never replaced."""

from rig import Verdict, World
from rig.network import cut


def check(w: World) -> Verdict:
    c, insert = w.cluster(), "INSERT INTO t VALUES (randomblob(3000))"
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    t.do(insert, via=1)
    cut(c.workers[:1], c.others(c.workers[0]), "" if w.control else "meta length > 1400")  # the control's fault is worse
    write = t.insist(insert, via=1, seconds=20)
    return write.good, f"for 20 s, an INSERT through a healthy worker got {write}, and the writer is {c.show(t, via=1)['writer']}"
