"""While a tenant has no writer, the requests that are queued in a WebSocket's transaction each wait 9 s in turn."""

from rig import Verdict, World, javascript

APP = """
import { openWs } from "@libsql/hrana-client";
import { setTimeout as sleep } from "node:timers/promises";
const [url, authToken, control, ...pids] = process.argv.slice(1);
const client = openWs(url.replace(/^http/, "ws"), authToken);
const stream = client.openStream();
await stream.run("BEGIN IMMEDIATE");
await stream.run("INSERT INTO t VALUES (1)");
for (const pid of pids) process.kill(Number(pid), "SIGKILL");
await sleep(200);
if (!control) stream.run("INSERT INTO t VALUES (2)").catch(() => {});
await sleep(50);
const sent = Date.now();
await stream.run("COMMIT").catch(() => {});
console.log((Date.now() - sent) / 1000);
client.close();
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t(v)", on=1)
    token = w.must(cluster, "tenant", "token", "acme").strip()
    pids = [str(node.process.pid) for node in cluster.workers[1:]]
    took = float(javascript.run(APP, cluster.workers[0].url, token, "yes" if w.control else "", *pids))
    return took < 10, f"the COMMIT was answered after {took} s"
