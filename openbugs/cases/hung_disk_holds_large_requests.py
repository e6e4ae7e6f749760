"""A large change, sent to its writer just after that worker's disk has hung, gets no answer until the disk returns."""

from contextlib import nullcontext
from functools import partial

from rig import Verdict, World, background, disk


def check(w: World) -> Verdict:
    c = w.cluster()
    near, far = c.tenant("near", "CREATE TABLE t(v)", on=0), c.tenant("far", "CREATE TABLE t(v)", on=1)
    spooled = [f"INSERT INTO t VALUES ('{'x' * 100_000}')", "SELECT hex(zeroblob(200000))"]
    with nullcontext() if w.control else disk.hung(c.workers[0]):
        sent = [background(partial(far.sql, sql, timeout=40)) for sql in spooled]
        reply = near.sql("INSERT INTO t VALUES (randomblob(1500000))", timeout=20)
        assert all(one.result().status for one in sent), "a large body or answer waits for the disk too"
    return bool(reply.status) and reply.seconds < 10, f"a change of 1.5 MB got {reply.status or 'nothing'} in {reply.seconds:.0f} s"
