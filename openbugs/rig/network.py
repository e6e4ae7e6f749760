"""Faults on the links between nodes. Clients still reach every worker."""

from collections.abc import Sequence

from rig.cluster import Node
from rig.system import firewall


def cut(these: Sequence[Node], those: Sequence[Node], match: str = "") -> None:
    """Drops the packets between two sets of nodes, or those of them that match."""
    pairs = [pair for a in these for b in those for pair in ((a, b), (b, a))]
    firewall("input", [f"meta l4proto tcp ct mark {a.port} ct original proto-dst {b.port}-{b.port + 2} {match} drop" for a, b in pairs])
