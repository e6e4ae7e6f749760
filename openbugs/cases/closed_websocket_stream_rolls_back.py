"""A program closes the WebSocket stream of its BEGIN, so a write that it then rolls back on another stream stays."""

from rig import Verdict, World, javascript

SYMPTOM = r"the table has \[\(1,\)\]"
APP = """
import { openWs } from "@libsql/hrana-client";
const [url, authToken, control] = process.argv.slice(1);
const client = openWs(url.replace(/^http/, "ws"), authToken);
let stream = client.openStream();
await stream.run("BEGIN");
if (!control) {
  stream.close();
  stream = client.openStream();
}
await stream.run("INSERT INTO t VALUES (1)");
await stream.run("ROLLBACK").catch(() => {});
client.close();
console.log("done");
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    javascript.run(APP, cluster.workers[0].url, token, "yes" if w.control else "")
    rows = t.do("SELECT v FROM t")
    return not rows, f"after the ROLLBACK the table has {rows}"
