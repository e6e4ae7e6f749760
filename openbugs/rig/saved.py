"""Tenants with what earlier releases stored."""

import gzip
from pathlib import Path

from rig.tenant import Tenant
from rig.world import World


def imported(w: World, name: str) -> Tenant:
    """Imports a file of the folder `saved` into a new cluster."""
    cluster, file = w.cluster(), w.path(name + ".db")
    file.write_bytes(gzip.decompress((Path(__file__).parent.parent / "saved" / f"{name}.db.gz").read_bytes()))
    w.must(cluster, "tenant", "import", "acme", file)
    return cluster.as_admin("acme")
