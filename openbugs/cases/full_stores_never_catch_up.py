"""After a restart, full stores can't delete."""

import signal
import time
import uuid

from rig import Verdict, World, each, slots, until
from rig.system import mount_memory


def check(w: World) -> Verdict:
    c = w.plan()
    for i, store in enumerate(c.stores):
        mount_memory(store.folder, f"{260 + 110 * i}m")  # no two machines have the same room
    c.start()
    image, made, end = slots.image(w, 12), [], time.monotonic() + 60

    def free() -> list[int]:
        return [store.free_mib for store in c.stores]

    def fill_up(via: int) -> None:
        while max(free()) >= 128 and time.monotonic() < end:
            if c.load(name := "t" + uuid.uuid4().hex[:8], image, via, timeout=4).ok:
                made.append(name)

    each(fill_up, range(3))
    assert until(lambda: "full" in c.told(), 10), c.told()
    for store in [] if w.control else c.stores:  # one at a time, as in an upgrade
        store.kill(signal.SIGTERM)
        store.start()
        time.sleep(3)
    before, purged = free(), sum(each(lambda name: c.call("POST", f"/v1/tenants/{name}/purge").ok, made[1:], 8))
    return until(
        lambda: min(free()) > 158, 62
    ), f"the stores had {before} MiB free before {purged} of {len(made)} tenants were purged, and {free()} after"
