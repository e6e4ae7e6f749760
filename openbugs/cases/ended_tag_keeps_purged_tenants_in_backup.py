"""After an accepted loss, a tag gets an end that comes before the backup's next run. Another tenant is purged meanwhile."""

import re
import time

from rig import Verdict, World, until

SYMPTOM = r"the purged tenant is in \['"


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("place")
    place.mkdir()
    if not w.control:
        w.must(cluster, "accept-loss", "--all", "--yes")
        w.must(cluster, "migrate", "confirm")
    for name in ("acme", "erased"):
        cluster.tenant(name, "CREATE TABLE t AS SELECT 7")
    w.must(cluster, "tag", "create", "scratch", "--tenant", "acme")
    w.must(cluster, "backup", "run", place)
    w.must(cluster, "tag", "keep", "scratch", "3s", "--tenant", "acme")
    w.must(cluster, "tenant", "delete", "erased", "--purge", "--yes")
    assert until(lambda: cluster.call("GET", "/v1/tenants/acme/tags/scratch").status != 200, 60)
    time.sleep(8)  # until it has left the tenant's table
    for _ in range(3):
        time.sleep(1.1)
        w.must(cluster, "backup", "run", place)
        w.cli(cluster, "backup", "prune", place, "--keep-days", "0")
    ids = re.findall(r"\b\d{8}T\S+", w.must(None, "backup", "list", place))
    left = [each for each in ids if w.cli(None, "backup", "export", place, "erased", w.path("export.db"), "--snapshot", each).code == 0]
    return not left, f"after three prunes the purged tenant is in {left}"
