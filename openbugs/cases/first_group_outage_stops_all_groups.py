"""While the first group of stores is down, no other group's tenants open or fail over."""

import time

from rig import Verdict, World, slots, until


def check(w: World) -> Verdict:
    c = w.plan(stores=6).start()
    assert c.add_group().ok
    assert until(lambda: slots.moved(c) >= len(slots.MOVING), 60)
    t = c.tenant(slots.names_in(slots.MOVING, 1)[0], "CREATE TABLE t(a)")
    c.sleep(t)
    c.await_well()
    c.kill(*c.stores[: 1 if w.control else 2])
    time.sleep(20)
    read = t.sql("SELECT count(*) FROM t")
    return read.good, f"a cold tenant of the healthy group got {read}"
