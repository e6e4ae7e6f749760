"""While storage is silent, the audit log drops the admin token's SQL past 2,000 requests."""

import signal

from rig import Verdict, World, until
from rig.fleet import each


def check(w: World) -> Verdict:
    cluster = w.cluster("--idle-after", "1h")
    t = cluster.tenant("acme", "CREATE TABLE t(v)").using(cluster.token)
    cluster.await_standbys(t)
    t.do("SELECT 1")
    for store in cluster.stores:
        store.process.send_signal(signal.SIGSTOP)
    ran = sum(each(lambda i: t.sql(f"SELECT 1 AS marked{i}").good, range(500 if w.control else 6000), 8))
    for store in cluster.stores:
        store.process.send_signal(signal.SIGCONT)

    def has_caught_up() -> bool:
        t.insist("SELECT 1 AS afterwards")
        return "afterwards" in w.cli(cluster, "audit").out

    assert until(has_caught_up, 90, 1), cluster.told()
    listed = w.must(cluster, "audit").count("AS marked")
    return listed >= ran, f"the audit log lists {listed} of the {ran} statements that the admin token ran"
