"""Every worker crashes just after a tenant was created, and storage is put back to a copy from just before."""

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.must("PUT", "/v1/tenants/first")  # which changes the cluster record too

    def marks() -> list[bytes]:
        return [(worker.folder / "cluster/mark").read_bytes() for worker in cluster.workers]

    for attempt in range(20):  # until no worker happens to save a mark in between
        path, before = f"/v1/tenants/acme-{attempt}", marks()
        cluster.copy_disks(*cluster.stores)
        cluster.must("PUT", path)
        cluster.kill(*cluster.nodes)
        if marks() == before:
            break
        cluster.start()
    else:
        raise AssertionError("some worker saved a mark each time")
    if not w.control:
        for store in cluster.stores:
            store.restore_disk()
    for node in cluster.nodes:
        node.start()
    assert until(lambda: cluster.is_well() or "old copy" in cluster.told(), 90), cluster.told()
    reply = cluster.call("GET", path)
    return reply.status != 404, f"the tenant that was created gives {reply}, and the status says: {cluster.told()}"
