"""An outage takes a statement of the libsql package's db.transaction() and its ROLLBACK. Later writes succeed, and never commit."""

from rig import Verdict, World, javascript

SYMPTOM = r"\[a,b,c\] succeeded, and the table has \[\]"
APP = """
import Database from "libsql";
import { spawn } from "node:child_process";
const [paddock, worker, authToken, outage] = process.argv.slice(1);
const block = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
function start() {
  const proxy = spawn(paddock, ["proxy", "--url", worker, "--listen", "127.0.0.1:7100"], { stdio: "ignore" });
  block(1500);
  return proxy;
}
let proxy = start();
const db = new Database("http://127.0.0.1:7100/db/acme/", { authToken });
const insert = (v) => db.prepare("INSERT INTO t VALUES (?)").run(v).changes;
try {
  db.transaction(() => {
    insert("debit");
    if (!outage) throw new Error("the application's own");
    proxy.kill("SIGKILL");
    block(300);
    insert("credit");
  })();
} catch {
  if (outage) proxy = start();
}
const acknowledged = ["a", "b", "c"].filter((v) => { try { return insert(v); } catch { return false; } });
db.close();
proxy.kill("SIGKILL");
console.log(`=${acknowledged.join()}`);
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    told = javascript.run(APP, w.binary, cluster.workers[0].url, t.token, "" if w.control else "outage")[1:]
    t.do("DELETE FROM t WHERE 0")  # it waits until no transaction is open
    rows = ",".join(row[0] for row in t.do("SELECT v FROM t"))
    return rows == told, f"after the failed transaction, the inserts [{told}] succeeded, and the table has [{rows}]"
