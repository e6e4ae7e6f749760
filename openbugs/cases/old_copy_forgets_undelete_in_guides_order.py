"""Storage goes back to before an undelete, and further than the retention. The operator confirms before restoring the tenant."""

import re
import time

from rig import Verdict, World, until

SYMPTOM = r"the tag is in \[\]"


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("place")
    place.mkdir()

    def ids() -> list[str]:
        return sorted(re.findall(r"\b\d{8}T\S+", w.must(None, "backup", "list", place)))

    def having() -> list[str]:
        return [i for i in ids() if w.cli(None, "backup", "export", place, "acme@closed", w.path("export.db"), "--snapshot", i).code == 0]

    w.must(cluster, "retention", "25s", "--yes")
    cluster.tenant("acme", "CREATE TABLE t AS SELECT 7")
    w.must(cluster, "tag", "create", "closed", "--tenant", "acme")
    w.must(cluster, "tenant", "delete", "acme")
    assert until(lambda: "acme" in w.must(cluster, "tenant", "deleted"), 15)
    cluster.copy_disks(*cluster.stores)
    w.must(cluster, "tenant", "undelete", "acme")
    w.must(cluster, "backup", "run", place)
    time.sleep(30)  # until the copy is older than the retention
    assert having()
    snapshot = ids()[-1]
    cluster.kill(*cluster.nodes)
    cluster.go_back()
    w.must(cluster, "accept-loss", "--all", "--yes")
    if not w.control:
        w.must(cluster, "migrate", "confirm")
        until(lambda: cluster.call("GET", "/v1/tenants/acme/tags/closed").status != 200, 40, 1)
        time.sleep(8)  # until the janitor has ended the record
    w.must(cluster, "backup", "restore", place, "acme", "--snapshot", snapshot)
    if w.control:
        w.must(cluster, "migrate", "confirm")
        time.sleep(20)
    for _ in range(2):
        time.sleep(1.1)
        w.cli(cluster, "backup", "run", place)
        w.cli(cluster, "backup", "prune", place, "--keep-days", "0")
    left = having()
    return bool(left), f"after two prunes the tag is in {left}"
