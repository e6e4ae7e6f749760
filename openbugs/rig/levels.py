"""Clusters whose upgrade isn't finished."""

from rig.cluster import ENV, Cluster
from rig.world import World


def unfinished(w: World) -> Cluster:
    """Returns a cluster that was founded at the last release's level, and whose nodes now run this one."""
    ENV["PADDOCK_POSE_AS"] = "-1"
    cluster = w.cluster()
    del ENV["PADDOCK_POSE_AS"]
    cluster.kill(*cluster.nodes)
    return cluster.start()
