"""Tenants are renamed, by a fork and a deletion, while one of a continuous backup's two parts is behind."""

import signal
import subprocess

from rig import Verdict, World, until

SYMPTOM = r"under neither name: \['"


def check(w: World) -> Verdict:
    cluster, place = w.cluster(), w.path("place")
    place.mkdir()
    names = [f"t{i}" for i in range(12)]  # so that some move from the first part to the second
    for name in names:
        cluster.tenant(name, "CREATE TABLE t(v)")
    w.must(cluster, "backup", "run", place)
    parts = [subprocess.Popen([w.binary, "backup", "run", place, "--follow", "--part", f"{n}/2"], env=w.env(cluster)) for n in (1, 2)]

    def has(name: str) -> bool:
        return w.cli(None, "backup", "export", place, name, w.path("export.db")).code == 0

    for name in names:
        cluster.tenant(f"early-{name}", "CREATE TABLE t(v)")
    assert until(lambda: all(has(f"early-{name}") for name in names), 60, 1), "the parts don't both follow"
    if not w.control:
        parts[1].send_signal(signal.SIGSTOP)
    for name in names:
        w.must(cluster, "tenant", "fork", name, f"renamed-{name}")
    if w.control:
        assert until(lambda: all(has(f"renamed-{name}") for name in names), 60, 1), "the forks aren't copied"
    for name in names:
        cluster.must("DELETE", f"/v1/tenants/{name}")
    lacking = until(lambda: [name for name in names if not has(name) and not has(f"renamed-{name}")], 8 if w.control else 40, 1)
    return not lacking, f"the newest backup has these tenants under neither name: {lacking}"
