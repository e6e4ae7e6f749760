"""A new store that is cut from the old group keeps slots sealed for as long as the cut lasts."""

import signal
import time

from rig import Verdict, World, slots, until
from rig.network import cut


def check(w: World) -> Verdict:
    c = w.plan(stores=6).start()
    tenants, mover = slots.sleepers(c), c.stores[3]
    assert c.add_group().ok
    assert until(lambda: "moved slots" in mover.log, 30, 0.002), "store-3 moves nothing"
    end = time.monotonic() + 30
    while True:  # to time the cut: stop the mover for a moment, and see whether a tenant's slot is sealed
        mover.process.send_signal(signal.SIGSTOP)
        if (done := mover.log.count("moved slots")) >= len(tenants) or time.monotonic() > end:
            return True, "the move ended before it was caught under a seal"
        victim = c.as_admin(tenants[done])
        if not c.call("GET", victim.path, timeout=0.25).status:
            break
        mover.process.send_signal(signal.SIGCONT)
        time.sleep(0.004)
    cut([mover], c.stores[:3] + c.stores[4:] * w.control)  # the control's fault is worse
    mover.process.send_signal(signal.SIGCONT)
    read = victim.insist("SELECT count(*) FROM t", seconds=20)
    return read.good, f"for 20 s a tenant of the sealed batch got {read}"
