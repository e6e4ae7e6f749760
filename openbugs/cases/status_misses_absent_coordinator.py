"""The status says that all is well with a coordinator that has never come up."""

import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c = w.plan(coordinators=3)
    absent = c.coordinators[2]
    if w.control:
        c.start().kill(absent)
    else:
        for node in c.others(absent):
            node.start()
        assert until(lambda: all(worker.is_ready() for worker in c.workers), 60)
    time.sleep(15)
    return not until(lambda: c.status()["redundant"], 10), f"with one of three coordinators down: {c.told()}"
