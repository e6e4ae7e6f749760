"""A group is tagged while one of a continuous backup's two parts is off. Then storage goes back to before the tag."""

import re
import subprocess
import time

from rig import Verdict, World, until

SYMPTOM = r"no longer has it for \['"


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("place")
    place.mkdir()
    names = [f"t{i}" for i in range(6)]  # so that each part has some
    for name in names:
        cluster.tenant(name, "CREATE TABLE t AS SELECT 7")
        cluster.must("POST", f"/v1/tenants/{name}/sleep")

    def follow(part: int) -> subprocess.Popen[bytes]:
        return subprocess.Popen([w.binary, "backup", "run", place, "--follow", "--part", f"{part}/2"], env=w.env(cluster))

    def has(name: str, *flags: str) -> bool:
        return w.cli(None, "backup", "export", place, f"{name}@closed", w.path("export.db"), *flags).code == 0

    parts = [follow(1), follow(2)]
    time.sleep(8)  # until both follow
    w.must(cluster, "backup", "run", place)
    cluster.copy_disks(*cluster.stores)
    if not w.control:
        parts[1].kill()
    w.must(cluster, "tag", "create", "closed", "--group", "default")
    assert until(lambda: all(cluster.must("GET", f"/v1/tenants/{name}/tags/closed")["state"] == "sealed" for name in names), 60)
    time.sleep(12)  # until all that will be copied is
    had = [name for name in names if has(name)]
    assert had
    cluster.kill(*cluster.nodes)
    cluster.go_back()
    w.must(cluster, "accept-loss", "--all", "--yes")
    time.sleep(5)
    if not w.control:
        follow(2)
        time.sleep(5)
    w.cli(cluster, "backup", "run", place)
    ids = re.findall(r"(?m)^\d{8}T\S+", w.must(None, "backup", "list", place))
    gone = [name for name in had if not has(name) and not any(has(name, "--snapshot", each) for each in ids)]
    return not gone, f"the backup had the tag of {had}, and no longer has it for {gone}"
