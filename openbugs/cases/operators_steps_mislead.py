"""After a new secret, `token list` still shows a named token that has ended, and its name can't be used."""

import secrets

from rig import Verdict, World, web


def check(w: World) -> Verdict:
    cluster = w.cluster()
    token = w.must(cluster, "token", "create", "watcher", "--scope", "monitor").strip()
    cluster.kill(*cluster.nodes)
    secret = cluster.workers[0].folder.with_name("secret")
    if not w.control:
        secret.write_text(secrets.token_hex(32) + "\n")
    cluster.token = w.must(None, "admin-token", "--secret-file", secret).strip()
    cluster.start()
    reply = web.retry(lambda: web.send(cluster.workers[0].http, "GET", "/v1/nodes", token), (0, 429, 503), 30)
    assert reply.ok or reply.status == 401, reply
    listing = w.must(cluster, "token", "list")
    again = w.cli(cluster, "token", "create", "watcher", "--scope", "monitor")
    return reply.ok or again.code == 0, f"the token gets {reply.status}, the list is {listing!r}, and making it again gave {again}"
