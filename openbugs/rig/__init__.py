"""What the cases share. Each runs in namespaces of its own, whose end takes its processes, mounts and firewall rules with it."""

from rig.cluster import Node
from rig.tenant import Stream
from rig.waiting import background, until
from rig.world import Verdict, World

__all__ = ["Node", "Stream", "Verdict", "World", "background", "until"]
