"""More workers and tenants, and thinner links, than a plain cluster has."""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from rig.cluster import Cluster, Node
from rig.system import firewall, sh
from rig.tenant import Tenant
from rig.web import retry

T = TypeVar("T")
R = TypeVar("R")


def each(work: Callable[[T], R], items: Iterable[T], at_once: int = 16) -> list[R]:
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def add_workers(cluster: Cluster, count: int) -> Cluster:
    """Adds workers like its first to a cluster that hasn't started."""
    first = cluster.workers[0]
    for _ in range(count):
        name = f"worker-{len(cluster.workers)}"
        node = Node(name, first.folder.with_name(name), max(node.port for node in cluster.nodes) + 10)
        node.argv = [
            arg.replace(first.name, name).replace(f":{first.port}", f":{node.port}").replace(f":{first.http}", f":{node.http}")
            for arg in first.argv
        ]
        cluster.workers.append(node)
        cluster.nodes.append(node)
    return cluster


def cold_tenants(cluster: Cluster, count: int) -> list[Tenant]:
    """Creates empty tenants, which are reached with the admin token."""

    def create(number: int) -> Tenant:
        tenant = cluster.as_admin(f"t{number}")
        reply = retry(lambda: cluster.call("PUT", tenant.path, via=number % len(cluster.workers)), (0, 429, 503, 504), 60)
        assert reply.status in (201, 409), reply  # the latter after an attempt that was in doubt
        return tenant

    return each(create, range(count))


def thin_links_to(nodes: Sequence[Node], rate: str) -> None:
    """Caps what each node's peer port receives, at a rate such as 1mbit."""
    sh("tc qdisc add dev lo root handle 1: htb")
    for number, node in enumerate(nodes, 1):
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1500")
        firewall("output", [f"tcp dport {node.port} meta priority set 1:{number}"])
