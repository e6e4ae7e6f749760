"""A writer whose uploads are far too slow keeps its tenant, as long as each write is large."""

from rig import Verdict, World
from rig.hrana import series
from rig.system import firewall, sh


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    sh("ip link set lo gso_max_size 1500")
    sh("tc qdisc add dev lo root handle 1: htb")
    sh("tc class add dev lo parent 1: classid 1:1 htb rate 500kbit quantum 1500")
    sh("tc qdisc add dev lo parent 1:1 pfifo limit 100")
    firewall("output", [f"ct mark {c.workers[0].port} tcp dport {store.port} meta priority set 1:1" for store in c.stores])
    megabytes = 1.5 if w.control else 20
    reply = t.insist(f"{series(megabytes * 10)} INSERT INTO t SELECT randomblob(100000) FROM n", via=1, seconds=40)
    return reply.good, f"the last try got {reply}, the writer is {c.show(t, via=1)['writer']}, and the status says: {c.told(via=1)}"
