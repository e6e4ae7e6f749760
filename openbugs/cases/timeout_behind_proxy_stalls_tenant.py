"""A client hangs up while its BEGIN queues behind the proxy, and that transaction still gets the write turn."""

import uuid

from rig import Stream, Verdict, World, hrana
from rig.tenant import Tenant


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    front = t if w.control else Tenant(t.name, t.token, [w.proxy(cluster).http])
    front.do("SELECT 1")
    begin = {"client": "books", "requests": [hrana.execute("BEGIN IMMEDIATE")]}
    for _ in range(3):  # the proxy's own look for hang-ups may come first
        holder = Stream(t)
        holder.do("BEGIN IMMEDIATE")
        queued = front.post(begin, headers={"Idempotency-Key": uuid.uuid4().hex}, timeout=0.2)
        assert queued.status == 0, queued
        holder.do("COMMIT")
        write = t.sql("INSERT INTO t VALUES (1)")
        assert write.good, write
        if write.seconds > 3:
            break
    return write.seconds <= 3, f"the next write waited {write.seconds:.1f} s"
