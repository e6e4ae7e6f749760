"""While storage is down, a write of over 1 MiB keeps the write turn until its own time runs out."""

import time

from rig import Verdict, World, background


def check(w: World) -> Verdict:
    cluster = w.cluster("--idle-after", "1h")
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    cluster.await_standbys(t)
    t.do("INSERT INTO t VALUES (0)")
    cluster.kill(*cluster.stores[:2])
    large = background(lambda: t.sql(f"INSERT INTO t VALUES (randomblob({1000 if w.control else 1_500_000}))"))
    longest = 0.0
    while not large.done() or not longest:
        began = time.monotonic()
        t.sql("INSERT INTO t VALUES (1)")
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    return longest < 3, f"a write of one row took {longest:.1f} s, beside one that got {large.result().status}"
