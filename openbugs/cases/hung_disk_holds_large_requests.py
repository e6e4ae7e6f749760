"""A large request or answer that meets a worker's disk just after it has hung gets no answer until the disk returns."""

from contextlib import nullcontext
from functools import partial

from rig import Verdict, World, background, disk


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE t(v)", on=1)
    statements = {"a write of 100 KB": f"INSERT INTO t VALUES ('{'x' * 100_000}')", "a read of 400 KB": "SELECT hex(zeroblob(200000))"}
    with nullcontext() if w.control else disk.hung(c.workers[0]):
        sent = {what: background(partial(t.sql, sql, timeout=20)) for what, sql in statements.items()}
        got = {what: reply.result() for what, reply in sent.items()}
    right = all(reply.status and reply.seconds < 10 for reply in got.values())
    return right, ", and ".join(f"{what} got {reply.status or 'nothing'} in {reply.seconds:.0f} s" for what, reply in got.items())
