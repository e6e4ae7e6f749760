"""While storage is down, a concurrent transaction's INSERT that misses a page holds up the tenant's other INSERTs."""

import time

from rig import Stream, Verdict, World, background


def check(w: World) -> Verdict:
    cluster = w.cluster("--idle-after", "1h")
    rows = "INSERT INTO b SELECT randomblob(3000) FROM generate_series(1, 20000)"
    t = cluster.tenant("acme", "CREATE TABLE t(v)", "CREATE TABLE b(v)", rows)
    cluster.must("PATCH", f"{t.path}/limits", {"concurrent": not w.control})
    cluster.must("POST", f"{t.path}/sleep")
    cluster.kill(cluster.workers[0])  # so that a worker which lacks its pages opens it
    t.insist("INSERT INTO t VALUES (0)", via=1)
    assert cluster.workers[0].starts()
    t.insist("INSERT INTO t VALUES (0)")
    cluster.await_standbys(t)
    for store in cluster.stores:
        store.pause()
    missing = background(lambda: Stream(t).sql("BEGIN IMMEDIATE", "INSERT INTO t SELECT 1 UNION ALL SELECT sum(length(v)) FROM b"))
    longest = 0.0
    while not missing.done():
        longest = max(longest, t.sql("INSERT INTO t VALUES (1)").seconds)
        time.sleep(0.1)
    assert not missing.result().good, "it needed no storage"
    return longest < 4, f"a write of one row took {longest:.1f} s, beside one that got {missing.result().status}"
