"""A gateway holds a deletion until its client has given up and the name has a new tenant."""

import socket

from rig import Verdict, World, web

SYMPTOM = r"404 .*TENANT_NOT_FOUND"


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t(x)")
    path = "/v1/tenants/acme"
    with socket.create_server(("127.0.0.1", 0)) as gateway:
        client = web.connect(gateway.getsockname()[1])
        client.request("DELETE", path, headers={"Authorization": f"Bearer {cluster.token}"})
        client.close()
        with gateway.accept()[0] as accepted:
            held = accepted.makefile("rb").read()

    def deliver() -> None:
        with socket.create_connection(("127.0.0.1", cluster.workers[0].http)) as upstream:
            upstream.sendall(held)
            upstream.makefile("rb").readline()

    cluster.must("DELETE", path)
    if w.control:
        deliver()
    later = cluster.tenant("acme", "CREATE TABLE t AS SELECT 1")
    if not w.control:
        deliver()
    read = later.sql("SELECT * FROM t")
    return read.good, f"the later tenant gives {read}"
