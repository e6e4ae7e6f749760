"""Thinner links than a plain cluster has."""

from collections.abc import Sequence

from rig.cluster import Node
from rig.system import firewall, sh


def thin_links_to(nodes: Sequence[Node], rate: str) -> None:
    """Caps what each node's peer port receives, at a rate such as 1mbit."""
    sh("tc qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(nodes, 1):
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1500")
        firewall("output", [f"tcp dport {node.port} meta priority set 1:{number}"])
