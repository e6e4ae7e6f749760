"""On a replica of the libsql package, a query that was prepared before a transaction misses its writes."""

from rig import Verdict, World, javascript

SYMPTOM = r"is 80$"
APP = """
import Database from "libsql";
const [path, syncUrl, authToken, where] = process.argv.slice(1);
const db = new Database(path, { syncUrl, authToken });
db.sync();
const sql = "SELECT v FROM t", outside = db.prepare(sql);
db.transaction(() => {
  for (const amount of [10, 20]) db.prepare("UPDATE t SET v = ?").run((where === "inside" ? db.prepare(sql) : outside).get().v - amount);
}).immediate();
console.log("committed");
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant("acme", "CREATE TABLE t AS SELECT 100 AS v")
    token = w.must(cluster, "tenant", "token", "acme", "--changes").strip()
    javascript.run(APP, w.path("replica.db"), cluster.workers[0].url, token, "inside" if w.control else "outside")
    [(left,)] = t.do("SELECT v FROM t")
    return left == 70, f"100 less 10 and 20 is {left}"
