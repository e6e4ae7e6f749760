"""If the moving store dies, its successor copies the whole batch again while it is sealed."""

import time

from rig import Verdict, World, each, slots, until
from rig.network import throttle
from rig.system import sh


def check(w: World) -> Verdict:
    sh("ip link set lo mtu 65536")
    c = w.plan(stores=6).start()
    name, late, *others = slots.names_in(slots.MOVING[: slots.BATCH], 42)
    victim, mover, image = c.tenant(name, "CREATE TABLE t(a)"), c.stores[3], slots.image(w, 10)
    c.sleep(victim)
    assert all(each(lambda other: c.load(other, image).ok, others, 2))
    throttle(c.stores[3:], "160mbit", "meta length > 4000")  # 400 MiB at this rate stands for a batch of 25 GB at 10 Gbit/s
    assert c.add_group().ok
    assert until(lambda: c.metric([mover], "paddock_store_files_growth") > 20, 60), "the move doesn't start"
    assert c.load(late, slots.image(w, 40)).ok  # it is copied under the seal, which so lasts two seconds
    assert until(lambda: "moved slots" in mover.log or not c.call("GET", victim.path, timeout=0.5).status, 90)
    if not w.control:
        mover.kill()
    began = time.monotonic()
    read, took = victim.insist("SELECT count(*) FROM t", seconds=11), time.monotonic() - began
    return read.good and took <= 10, f"{took:.0f} s after the seal, a tenant of the batch got {read}"
