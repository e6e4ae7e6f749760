"""A worker that turns slow keeps a tenant that an operator has moved to it."""

from rig import Load, Verdict, World, until
from rig.network import SlowLinks


def check(w: World) -> Verdict:
    c = w.plan("--balance=true")
    links = SlowLinks(c, c.workers[1])
    placed = c.start().tenant("placed", "CREATE TABLE t(v)", on=None if w.control else 1)
    Load([placed, *(c.tenant(f"t{i}", "CREATE TABLE t(v)", on=None) for i in range(12))], size=10, pause=0.05)
    links.delay = 0.08
    if not until(lambda: "Workers that are slow: worker-1" in c.told(), 60, 0.5):
        return True, f"the worker wasn't found slow: {c.told()}"
    left = until(lambda: c.show(placed)["writer"] != "worker-1", 20, 0.5)
    return left, f"after worker-1 was found slow, the tenant's writer is {c.show(placed)['writer']}"
