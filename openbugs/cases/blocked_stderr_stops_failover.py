"""A worker whose standard error isn't being read stands still once another worker dies, and their tenants wait."""

import os
from contextlib import suppress
from functools import partial

from rig import Verdict, World, background


def check(w: World) -> Verdict:
    c = w.plan()
    log = c.workers[0].folder.with_suffix(".log")
    os.mkfifo(log)
    pipe = os.open(log, os.O_RDWR | os.O_NONBLOCK)
    c.start()
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v)", on=i % 3) for i in range(6)]
    for t in tenants:
        c.await_standbys(t)
    with suppress(BlockingIOError):
        while not w.control:
            os.write(pipe, b"x")  # as earlier lines would have filled it
    before = c.told(via=1)
    c.kill(c.workers[2])
    sent = [background(partial(t.insist, "INSERT INTO t VALUES (1)", via=1, seconds=25)) for t in tenants]
    failed = sum(not one.result().good for one in sent)
    return not failed, f'the status said "{before}" A worker was killed, and {failed} of 6 tenants took no write for 25 s'
