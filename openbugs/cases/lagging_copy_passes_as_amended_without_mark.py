"""One part of a continuous backup is down while a migration is undone by hand and amended."""

import subprocess
import time

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("backups")
    place.mkdir()
    tenants = [cluster.tenant(f"t{i}", "CREATE TABLE t AS SELECT 7 x") for i in range(8)]
    w.must(cluster, "migrate", "add", w.migration("1_cents", "UPDATE t SET x = x * 1000"))
    parts = [
        subprocess.Popen(
            [w.binary, "backup", "run", place, "--follow", "--part", f"{i}/2"],
            env=w.env(cluster),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for i in (1, 2)
    ]
    for t in tenants:
        assert until(lambda: w.cli(cluster, "backup", "export", place, t.name, w.path("copy")).code == 0, 60)  # noqa: B023
    if not w.control:
        parts[1].kill()
    for t in tenants:
        w.must(cluster, "tenant", "restore", t.name, "--at-txid", str(cluster.must("GET", t.path)["txid"] - 1), "--yes")
    w.must(cluster, "migrate", "amend", "1_cents", w.migration("1_cents", "UPDATE t SET x = x * 100"))
    w.must(cluster, "migrate", "release-all", "1_cents")
    time.sleep(10)
    bad = []
    for t in tenants:
        copy = cluster.as_admin("copy-" + t.name)
        restored = w.cli(cluster, "backup", "restore", place, t.name, "--as", copy.name).code == 0
        if restored and copy.do("SELECT x FROM t") == [(7000,)] and not cluster.must("GET", copy.path).get("held"):
            bad.append(t.name)
    for part in parts:
        part.kill()
    return not bad, f"these came back with the bad rows, and no hold: {bad}"
