"""Tenants with what earlier releases stored."""

import gzip
import tarfile
from pathlib import Path

from rig.cluster import Cluster
from rig.tenant import Tenant
from rig.world import World

SAVED = Path(__file__).parent.parent / "saved"


def imported(w: World, name: str, cluster: Cluster | None = None) -> Tenant:
    """Imports a file of the folder `saved`, by default into a new cluster."""
    cluster, file = cluster or w.cluster(), w.path(name + ".db")
    file.write_bytes(gzip.decompress((SAVED / f"{name}.db.gz").read_bytes()))
    w.must(cluster, "tenant", "import", "acme", file)
    return cluster.as_admin("acme")


def restored(w: World, name: str) -> Cluster:
    """Returns a new cluster with the tenants of a backup in that folder. They are cold, and as their release left them."""
    cluster, place = w.cluster(), w.path(name)
    with tarfile.open(SAVED / f"{name}.tar.gz") as archive:
        archive.extractall(place)
    cluster.token = w.must(cluster, "backup", "restore-cluster", place).strip()
    cluster.await_well()
    return cluster
