"""A worker whose disk takes writes, but finishes no read, keeps tenants that it can't open, and the status is well."""

from contextlib import nullcontext
from functools import partial

from rig import Verdict, World, background, disk


def check(w: World) -> Verdict:
    c = w.cluster()
    tenants = [c.tenant(f"t{i}", "CREATE TABLE t(v)", "INSERT INTO t VALUES (1)", on=None) for i in range(12)]
    for t in tenants:
        c.must("POST", t.path + "/sleep")  # its home keeps its file in the disk cache
    with nullcontext() if w.control else disk.hung(c.workers[0], disk.READS):
        sent = [background(partial(t.insist, "SELECT count(*) FROM t", via=1, seconds=25)) for t in tenants]
        failed = [reply for one in sent if not (reply := one.result()).good]
        seen = f"the worker's /readyz was {'200' if c.workers[0].is_ready() else 'failing'}, and the status: {c.told(via=1)}"
    return not failed, f"{len(failed)} of 12 tenants got only {sorted({reply.status for reply in failed})} for 25 s; {seen}"
