"""exec() of the libsql package takes LIMIT a, b for LIMIT a OFFSET b."""

from rig import Verdict, World, javascript

SYMPTOM = r"left \[\(1,\), \(2,\), \(3,\)\]"
APP = """
import Database from "libsql";
const [url, authToken, limit] = process.argv.slice(1);
new Database(url, { authToken }).exec(`DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id DESC ${limit})`);
console.log("done");
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant("acme", "CREATE TABLE t(id INTEGER PRIMARY KEY)", "INSERT INTO t VALUES (1), (2), (3), (4), (5)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    javascript.run(APP, cluster.workers[0].url, token, "LIMIT -1 OFFSET 2" if w.control else "LIMIT 2, -1")
    rows = t.do("SELECT id FROM t")
    return rows == [(4,), (5,)], f"deleting all but the last two of five rows left {rows}"
