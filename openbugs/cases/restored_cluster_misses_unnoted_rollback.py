"""A restored cluster has a bad migration's rows in a tenant whose rollback by hand the backup missed."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import Verdict, World, web
from rig.cluster import Cluster


def relay(cluster: Cluster, unreadable: str) -> str:
    """Returns the URL of a way to the cluster on which every call about one tenant fails."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if unreadable in self.path.partition("?")[0]:
                self.send_error(500)
                return
            connection = web.connect(cluster.workers[0].http)
            connection.request(self.command, self.path, body, dict(self.headers))
            answer = connection.getresponse()
            self.send_response_only(answer.status)
            for name, value in answer.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer.read())

        def do_PUT(self) -> None:
            self.do_GET()

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def check(w: World) -> Verdict:
    old, place = w.cluster(), w.path("backups")
    place.mkdir()
    acme = old.tenant("acme", "CREATE TABLE t AS SELECT 7 x")
    w.must(old, "migrate", "add", w.migration("1_cents", "UPDATE t SET x = x * 1000"))
    took = old.must("GET", acme.path)["txid"]
    w.must(old, "backup", "run", place)
    w.must(old, "tenant", "restore", "acme", "--at-txid", str(took - 1), "--yes")
    old.must("POST", acme.path + "/sleep")
    ran = w.cli(old, "backup", "run", place, "--url", relay(old, "nobody" if w.control else "acme"))
    assert (ran.code == 0) == w.control, ran
    old.kill(*old.nodes)

    new = w.cluster()
    new.token = w.must(new, "backup", "restore-cluster", place).strip() or new.token
    w.cli(new, "migrate", "amend", "1_cents", w.migration("1_cents", "UPDATE t SET x = x * 100"))
    w.cli(new, "migrate", "resume", "1_cents")
    w.cli(new, "migrate", "release-all", "1_cents")
    acme = new.as_admin("acme")
    [(x,)] = acme.do("SELECT x FROM t")
    held = new.must("GET", acme.path).get("held")
    return bool(held) or x == 700, f"the tenant's hold is {held}, and 7 dollars are {x} cents"
