"""A tenant whose tag has no end is deleted, undeleted, and deleted for good."""

from rig import Verdict, World, until

SYMPTOM = r"acme@audit still gives 200"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    for name in ("acme", "other"):
        cluster.tenant(name, "CREATE TABLE t AS SELECT 7")
        w.must(cluster, "tag", "create", "audit", "--tenant", name)
        if name == "acme" and not w.control:
            w.must(cluster, "tenant", "delete", name)
            w.must(cluster, "tenant", "undelete", name)
        w.must(cluster, "tenant", "delete", name)
    w.must(cluster, "retention", "1s", "--yes")

    def status(name: str) -> int:
        return cluster.call("GET", f"/v1/tenants/{name}/tags/audit").status

    assert until(lambda: status("other") != 200, 60)
    ended = until(lambda: status("acme") != 200, 12)
    return bool(ended), f"after the retention, acme@audit {'gives' if ended else 'still gives'} {status('acme')}"
