"""While one group of stores is down, tenants of a healthy group get 429 from a log that is under half live."""

from rig import Load, Verdict, World, slots, until
from rig.system import mount_memory


def check(w: World) -> Verdict:
    c = w.plan(stores=6)
    for worker in c.workers:
        mount_memory(worker.folder, "1g")  # for a log of 128 MiB
    assert c.start().add_group().ok
    assert until(lambda: slots.moved(c) >= len(slots.MOVING), 60)
    staying = set(range(4096)) - set(slots.MOVING)
    stuck, well = (
        [c.tenant(name, "CREATE TABLE t(a)", on=0) for name in slots.names_in(list(group), 8)] for group in (slots.MOVING, staying)
    )
    c.await_well()
    if not w.control:
        c.kill(*c.stores[3:5])
    backlog = Load(stuck, size=40_000, pause=0.02)
    assert until(lambda: len(backlog.outcomes) >= 1300, 60)  # 52 MB, and then these tenants are quiet
    backlog.stop()
    load = Load(well, size=20_000, pause=0.015)
    refused = until(lambda: "429" in load.outcomes, 40)
    return not refused, f"the healthy group's tenants got {load.stop()}"
