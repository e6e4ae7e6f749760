"""On a replica of @libsql/client, a lone BEGIN succeeds and does nothing, and a script without its COMMIT succeeds and is lost."""

from rig import Verdict, World, javascript

SYMPTOM = r"left \[\(1, 90\), \(2, 0\)\].* succeeded"
APP = """
import { createClient } from "@libsql/client";
const [url, authToken, file] = process.argv.slice(1);
const db = createClient(file ? { url: `file:${file}`, syncUrl: url, authToken } : { url, authToken });
if (file) await db.sync();
try {
  await db.execute("BEGIN");
  await db.execute("UPDATE accounts SET balance = balance - 10 WHERE id = 1");
  await db.execute("UPDATE accounts SET balance = NULL WHERE id = 2");
  await db.execute("COMMIT");
} catch {
  await db.execute("ROLLBACK").catch(() => {});
}
console.log(await db.executeMultiple("BEGIN; INSERT INTO accounts VALUES (3, 0);").then(() => "succeeded", () => "failed"));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant(
        "acme", "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance NOT NULL)", "INSERT INTO accounts VALUES (1, 100), (2, 0)"
    )
    token = w.must(cluster, "tenant", "token", "acme", "--changes").strip()
    script = javascript.run(APP, cluster.workers[0].url + "/db/acme/", token, "" if w.control else w.path("replica"))
    rows = t.do("SELECT * FROM accounts")
    return rows == [(1, 100), (2, 0)] and script == "failed", f"a failed transfer left {rows}, and a script with no COMMIT {script}"
