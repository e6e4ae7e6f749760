"""What the cases share. Each runs in namespaces of its own, whose end takes its processes, mounts and firewall rules with it."""

from rig.cluster import Cluster, Node
from rig.hrana import CLOSE, execute, fill, pipeline
from rig.s3 import S3
from rig.tenant import Load, Stream, Tenant
from rig.waiting import background, each, until
from rig.web import Reply
from rig.world import Verdict, World

__all__ = [
    "CLOSE",
    "S3",
    "Cluster",
    "Load",
    "Node",
    "Reply",
    "Stream",
    "Tenant",
    "Verdict",
    "World",
    "background",
    "each",
    "execute",
    "fill",
    "pipeline",
    "until",
]
