"""Storage goes back to before a group's tag was made, and there is no backup."""

from rig import Verdict, World, until

SYMPTOM = r"gives 404 .*acme has no tag closed"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t AS SELECT 7")
    cluster.must("POST", "/v1/tenants/acme/sleep")
    cluster.copy_disks(*cluster.stores)
    w.must(cluster, "tag", "create", "closed", "--group", "default", "--keep", "10y")
    if w.control:
        cluster.copy_disks(*cluster.stores)
    cluster.kill(*cluster.nodes)
    cluster.go_back()
    w.must(cluster, "accept-loss", "--all", "--yes")
    reply = cluster.call("GET", "/v1/tenants/acme/tags/closed")
    assert reply.status == 200 or until(lambda: "closed of default" in cluster.told(), 15), reply
    return reply.status == 200, f"the tag gives {reply}"
