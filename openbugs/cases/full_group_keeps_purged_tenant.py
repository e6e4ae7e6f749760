"""A new group of stores fills up in the middle of a move, and keeps its copies of tenants that are then purged."""

import os

from rig import Verdict, World
from rig.cluster import Node
from rig.system import mount_memory
from rig.waiting import until

NAMES = {f"t{i:03}" for i in (54, 72, 84, 130, 235, 237, 257, 279, 398, 448, 462, 498)}  # all in the first batch of slots


def check(w: World) -> Verdict:
    c = w.plan(groups=2)
    new = c.stores[3:]
    for store in new:
        mount_memory(store.folder, "1g" if w.control else "160m")  # a store leaves 128 MiB free
    c.start()
    label = os.urandom(12)

    def held(stores: list[Node]) -> set[str]:
        packs = [pack for store in stores for pack in (store.folder / "packs").iterdir()]
        return {rest[:4].decode(errors="replace") for pack in packs for rest in pack.read_bytes().split(label)[1:]}

    for name in NAMES:
        row = os.urandom(1000) + label + name.encode() + os.urandom(1000)
        bulk = "INSERT INTO t VALUES (randomblob(1000000))"
        tenant = c.tenant(name, "CREATE TABLE t(v)", f"INSERT INTO t VALUES (x'{row.hex()}')", *[bulk] * 8, on=None)
        c.must("POST", tenant.path + "/sleep")
    w.must(c, "node", "add-stores", *(store.name for store in new))
    assert until(lambda: c.is_well() if w.control else "disk is full" in c.told(), 60, 0.5), c.told()
    purged = until(lambda: held(new) & NAMES, 10)
    assert purged
    for name in purged:
        c.must("POST", f"/v1/tenants/{name}/purge")
    until(lambda: not purged & held(c.stores), 65, 2)
    left = purged & held(c.stores)
    return not left, f"of {len(purged)} purged tenants, {len(left)} still have their rows in the stores' packs. The status says: {c.told()}"
