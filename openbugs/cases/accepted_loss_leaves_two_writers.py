"""A writer and a standby that are only cut off go on acknowledging commits after their loss was accepted."""

from rig import Node, Verdict, World, until
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    t.do("INSERT INTO t VALUES ('before')")
    old = c.workers[:2]
    if w.control:
        c.kill(*old)
    else:
        cut(old, [node for node in c.nodes if node not in old])

    def remove(worker: Node) -> None:
        assert until(lambda: c.call("POST", f"/v1/nodes/{worker.name}/remove", {"accept_loss": True}, via=2).ok, 60), c.told(via=2)

    for worker in old:
        remove(worker)
    assert t.insist("CREATE TABLE IF NOT EXISTS t(v)", via=2, seconds=30).good
    write = t.insist("INSERT INTO t VALUES ('old')", seconds=15)
    read = t.do("SELECT count(*) FROM t WHERE v = 'old'", via=2)
    return not write.good or read == [(1,)], f"the old writer answered a write with {write}, and the new one counts {read}"
