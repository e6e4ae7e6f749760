"""Backups that go on running."""

import subprocess
from pathlib import Path

from rig.cluster import Cluster
from rig.world import World


def start(w: World, cluster: Cluster, place: Path, *flags: str) -> subprocess.Popen[bytes]:
    place.mkdir(exist_ok=True)
    with cluster.workers[0].folder.with_name(f"{place.name}.log").open("ab") as log:
        return subprocess.Popen([w.binary, "backup", "run", place, *flags], env=w.env(cluster), stdout=log, stderr=log)
