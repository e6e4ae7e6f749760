"""A replaced host with a worker and a store boots while it is cut off from all others. In the control it starts only its worker."""

import time

from rig import Node, Verdict, World, until
from rig.system import firewall, sh

SYMPTOM = r"exited are \[.*'(\w+-2)'.*that run are \[.*'\1'"


def replace(nodes: list[Node]) -> Node:
    old = nodes[2]
    new = nodes[2] = Node(old.name, old.folder.with_name("new-" + old.name), old.port + 500)
    new.argv = old.argv
    for was, now in ((old.folder, new.folder), (f":{old.port}", f":{new.port}"), (f":{old.http}", f":{new.http}")):
        new.argv = [arg.replace(str(was), str(now)) for arg in new.argv]
    new.start()
    return new


def check(w: World) -> Verdict:
    cluster = w.cluster()
    olds = [cluster.workers[2], cluster.stores[2]]
    cluster.kill(*olds)
    news = [replace(cluster.workers), replace(cluster.stores)]
    cluster.await_well()
    host, syn = "{" + ",".join(str(old.port) for old in olds) + "}", "tcp flags & (syn|ack) == syn"
    firewall(
        "output", [f"{syn} meta skgid {host} tcp dport != {host} drop", f"{syn} meta skgid != {host} tcp dport {host} drop"], priority="10"
    )
    for old in (booted := olds[:1] if w.control else olds):
        old.start()
    time.sleep(8)
    sh("nft flush chain ip faults output_10")
    until(lambda: not all(new.running for new in news), 15)
    time.sleep(3)
    ousted = [new.name for new in news if not new.running]
    return (
        not ousted,
        f"the replacements that exited are {ousted}, and the old nodes that run are {[old.name for old in booted if old.running]}",
    )
