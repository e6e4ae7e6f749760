"""Every worker crashes just after a tenant was created, storage is put back to a copy from just before, and both that knew stay off."""

from rig import Node, Verdict, World, until

SYMPTOM = r"404 .*TENANT_NOT_FOUND"
FILES = ("mark", "frontier.0", "frontier.1")


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.must("PUT", "/v1/tenants/first")  # which changes the cluster record too
    creator = cluster.workers[0]

    def marks(worker: Node) -> list[bytes]:
        return [(worker.folder / "cluster" / file).read_bytes() for file in FILES]

    for attempt in range(20):  # until one worker saves no landmark in between
        path, before = f"/v1/tenants/acme-{attempt}", [marks(worker) for worker in cluster.workers]
        cluster.copy_disks(*cluster.stores)
        cluster.must("PUT", path)
        cluster.kill(*cluster.nodes)
        if unaware := [i for i in (1, 2) if marks(cluster.workers[i]) == before[i]]:
            break
        cluster.start()
    else:
        raise AssertionError("every worker saved a landmark each time")
    for store in cluster.stores:
        store.restore_disk()
    via = unaware[0]
    keeper = cluster.workers[3 - via]
    for node in cluster.nodes:
        if node is not creator and (w.control or node is not keeper):
            node.start()
    until(lambda: "old copy" in cluster.told(via=via), 15)
    reply = cluster.call("GET", path, via=via)
    return reply.status != 404, f"the tenant that was created gives {reply}"
