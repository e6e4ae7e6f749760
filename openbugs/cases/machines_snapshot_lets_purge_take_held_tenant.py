"""Whole hosts go back to before a legal hold, with the workers' directories. The tenant is purged before anybody confirms."""

from rig import Verdict, World, until

SYMPTOM = r"the purge of the held tenant succeeded"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t AS SELECT 7")
    cluster.must("POST", "/v1/tenants/acme/sleep")
    cluster.copy_disks(*cluster.workers, *cluster.stores)
    w.must(cluster, "tenant", "legal-hold", "acme", "--reason", "Case 1041")
    memories = [worker.folder / "cluster" / "orders" for worker in cluster.workers]
    assert until(lambda: all(b"Case 1041" in memory.read_bytes() for memory in memories), 15)
    cluster.kill(*cluster.nodes)
    if not w.control:
        for worker in cluster.workers:
            worker.restore_disk()
    cluster.go_back()
    w.must(cluster, "accept-loss", "--all", "--yes")
    purge = w.cli(cluster, "tenant", "delete", "acme", "--purge", "--yes")
    gone = cluster.call("GET", "/v1/tenants/acme").status == 404
    return not gone, f"the purge of the held tenant {'succeeded' if gone else 'failed'}: {purge}"
