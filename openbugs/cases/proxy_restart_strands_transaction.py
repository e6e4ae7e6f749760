"""A stopping proxy waits for a write, which waits for a transaction, which waits for the next proxy."""

import signal
import time

from rig import Node, Stream, Verdict, World, background, until
from rig.tenant import Tenant


def check(w: World) -> Verdict:
    cluster = w.cluster()
    proxy = Node("proxy", w.path("proxy"), next(w.ports))
    proxy.argv = [w.binary, "proxy", "--url", cluster.workers[0].url, "--listen", f"127.0.0.1:{proxy.http}"]
    t = Tenant("acme", cluster.tenant("acme", "CREATE TABLE t(v)").token, [proxy.http])

    def start() -> None:
        proxy.start()
        assert until(lambda: t.sql("SELECT 1").good, 30), "the proxy doesn't serve"

    start()
    transaction = Stream(t)
    transaction.do("BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")
    if not w.control:
        background(lambda: t.sql("INSERT INTO t VALUES (2)"))
    time.sleep(1)
    began = time.monotonic()
    proxy.kill(signal.SIGTERM)
    start()
    commit = transaction.sql("COMMIT")
    assert commit.good or "STREAM_EXPIRED" in commit.error, commit
    return commit.good, f"after a restart of {time.monotonic() - began:.1f} s, a COMMIT got {commit}"
