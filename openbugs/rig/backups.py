"""Backups of earlier days, and the restore of a whole cluster."""

import json
import time
from datetime import UTC, datetime
from pathlib import Path

from rig.cluster import Cluster
from rig.s3 import stamp
from rig.world import World


def plant(place: Path, days_ago: int, c: Cluster) -> Path:
    """Writes the snapshot that a run left of the cluster so many days ago, when it was empty."""
    when = int(time.time()) - days_ago * 86400
    name = datetime.fromtimestamp(when, UTC).strftime("%Y%m%dT%H%M%S.000Z")
    cluster = c.must("GET", "/v1/backup/cluster")
    text = json.dumps({"format": 1, "id": name, "time": stamp(when), "cluster": cluster, "tenants": None, "templates": None}).encode()
    zstd = b"\x28\xb5\x2f\xfd\xa0" + len(text).to_bytes(4, "little") + (len(text) << 3 | 1).to_bytes(3, "little")  # of one raw block
    file = place / "snapshots" / name
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(zstd + text)
    return file


def restore_cluster(w: World, lost: Cluster, place: Path) -> Cluster:
    """Kills a cluster, and restores its backup to a new one with the same secret."""
    lost.kill(*lost.nodes)
    c = w.cluster(secret=lost.secret)
    said = w.must(c, "backup", "restore-cluster", place)
    c.token = next((word for word in said.split() if word.startswith("paddock-admin")), c.token)
    return c
