"""The first admin token, though it was rotated out, works again on a cluster that starts on empty storage with the same secret."""

from rig import Verdict, World, web


def check(w: World) -> Verdict:
    old = w.cluster()
    w.must(old, "key", "rotate-admin")
    assert old.call("GET", "/v1/status").status == 401
    old.kill(*old.nodes)
    c = w.plan(secret="" if w.control else old.secret)
    for node in c.nodes:
        node.start()
    got = web.retry(lambda: web.send(c.workers[0].http, "GET", "/v1/tenants", old.token), (0, 429, 503, 504), 90)
    assert got.ok or got.status == 401, got
    return got.status == 401, f"on the new cluster, the token that was rotated out got {got.status}"
