"""A large request on a thin link to its writer is neither answered nor refused within 10 s."""

import random

from rig import Verdict, World
from rig.fleet import thin_links_to

SYMPTOM = r"got 200 \[\[\]\] after"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.await_standbys(t)
    thin_links_to(cluster.workers[:1], "8mbit")
    blob = random.Random(1).randbytes(1000 if w.control else 12_000_000)
    reply = t.sql(("INSERT INTO t VALUES (length(?))", [blob]), via=1)
    return reply.seconds < 11, f"an INSERT with {len(blob)} bytes got {reply} after {reply.seconds:.0f} s"
