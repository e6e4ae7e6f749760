"""A worker whose link to storage passes small calls but no uploads keeps its tenants, and they get no checkpoint."""

from rig import Verdict, World, until
from rig.hrana import fill
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.plan("--checkpoint-after", "2s", workers=4).start()
    t = c.tenant("acme", "CREATE TABLE t(v)")
    c.await_standbys(t)
    cut([c.workers[0]], c.stores, "" if w.control else "meta length > 4000")
    t.do(fill(100), via=1)
    moved = until(lambda: (r := c.call("GET", t.path, via=1)).ok and r.json["writer"] != "worker-0", 40, 1)
    return moved, f"40 s after its writer's uploads stopped, it has {'' if moved else 'not '}moved; {c.told(1)}"
