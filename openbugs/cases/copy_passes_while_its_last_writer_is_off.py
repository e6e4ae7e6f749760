"""Every worker crashes just after a tenant was created, storage is put back to a copy from just before, and the creator stays off."""

from rig import Verdict, World, until

FILES = ("mark", "frontier.0", "frontier.1")


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.must("PUT", "/v1/tenants/first")  # which changes the cluster record too
    creator = cluster.workers[0]

    def marks() -> list[bytes]:
        return [(worker.folder / "cluster" / file).read_bytes() for worker in cluster.workers[1:] for file in FILES]

    for attempt in range(20):  # until no other worker happens to save a landmark in between
        path, before = f"/v1/tenants/acme-{attempt}", marks()
        cluster.copy_disks(*cluster.stores)
        cluster.must("PUT", path)
        cluster.kill(*cluster.nodes)
        if marks() == before:
            break
        cluster.start()
    else:
        raise AssertionError("some worker saved a landmark each time")
    for store in cluster.stores:
        store.restore_disk()
    for node in cluster.nodes:
        if w.control or node is not creator:
            node.start()
    until(lambda: "old copy" in cluster.told(via=1), 15)
    reply = cluster.call("GET", path, via=1)
    return reply.status != 404, f"the tenant that was created gives {reply}"
