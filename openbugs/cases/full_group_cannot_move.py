"""Adding a group, the remedy for full stores, trips over files that only one store took."""

import time
import uuid

from rig import Verdict, World, slots
from rig.system import mount_memory


def check(w: World) -> Verdict:
    c = w.plan("--checkpoint-after", "1s", workers=4, stores=6)
    for store, size in zip(c.stores, ("220m", "220m", "400m"), strict=False):
        mount_memory(store.folder, size)
    sleepers = slots.sleepers(c.start())
    busy, image = [c.tenant(name, "CREATE TABLE t(a)", on=None) for name in slots.names_in(slots.MOVING, 300)], slots.image(w, 4)
    time.sleep(3)
    while min(store.free_mib for store in c.stores[:2]) >= 128:
        c.load("f" + uuid.uuid4().hex[:8], image, timeout=5)
        time.sleep(0.06)
    for t in [] if w.control else busy:  # these commits succeed, and their checkpoints fail
        t.do("INSERT INTO t VALUES (1)")
    time.sleep(70)
    assert c.add_group().ok
    end, longest = time.monotonic() + 30, 0.0
    while (moved := slots.moved(c)) < len(slots.MOVING) and time.monotonic() < end:
        asked, path = time.monotonic(), "/v1/tenants/" + sleepers[min(moved // slots.BATCH, len(sleepers) - 1)]
        while not c.call("GET", path).ok and time.monotonic() < end:
            pass
        longest = max(longest, time.monotonic() - asked)
        time.sleep(0.2)
    return moved >= len(
        slots.MOVING
    ) and longest <= 10, f"{moved} of {len(slots.MOVING)} slots moved in 30 s, and a tenant was out of reach for {longest:.0f} s"
