"""A write through a replica of libSQL commits, and reports the failure of the sync that follows it."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import Verdict, World, javascript, web

SYMPTOM = r"failed, and the tenant has \[\(1,\)\]"
APP = """
import { createClient } from "@libsql/client";
const [path, syncUrl, authToken] = process.argv.slice(1);
const db = createClient({ url: "file:" + path, syncUrl, authToken });
await db.sync();
console.log(await db.execute("INSERT INTO t VALUES (1)").then(() => "succeeded", () => "failed"));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    token = w.must(cluster, "tenant", "token", "acme", "--changes").strip()

    class Gateway(BaseHTTPRequestHandler):
        """It fails from the commit on."""

        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if not w.control and t.do("SELECT v FROM t"):
                self.send_error(502)
                return
            reply = web.send(t.ports[0], self.command, self.path, token, body)
            self.send_response(reply.status)
            self.send_header("Content-Length", str(len(reply.body)))
            self.end_headers()
            self.wfile.write(reply.body)

        def do_POST(self) -> None:
            self.do_GET()

    gateway = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=gateway.serve_forever).start()
    told = javascript.run(APP, w.path("replica.db"), f"http://127.0.0.1:{gateway.server_port}", token)
    rows = t.do("SELECT v FROM t")
    return bool(rows) == (told == "succeeded"), f"the write {told}, and the tenant has {rows}"
