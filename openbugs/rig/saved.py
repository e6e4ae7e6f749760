"""Tenants with what earlier releases stored."""

import gzip
from pathlib import Path

from rig.cluster import Cluster
from rig.tenant import Tenant
from rig.world import World


def imported(w: World, name: str, cluster: Cluster | None = None) -> Tenant:
    """Imports a file of the folder `saved`, by default into a new cluster."""
    cluster, file = cluster or w.cluster(), w.path(name + ".db")
    file.write_bytes(gzip.decompress((Path(__file__).parent.parent / "saved" / f"{name}.db.gz").read_bytes()))
    w.must(cluster, "tenant", "import", "acme", file)
    return cluster.as_admin("acme")
