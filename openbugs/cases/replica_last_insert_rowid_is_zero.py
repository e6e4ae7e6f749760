"""On a replica of the libsql package, last_insert_rowid() is 0 after an insert."""

from rig import Verdict, World, javascript

SYMPTOM = r"read as 0$"
APP = """
import Database from "libsql";
const [path, syncUrl, authToken, control] = process.argv.slice(1);
const db = new Database(path, { syncUrl, authToken });
db.sync();
const { lastInsertRowid } = db.prepare("INSERT INTO t VALUES (7)").run();
console.log(String(control ? lastInsertRowid : db.prepare("SELECT last_insert_rowid() AS id").get().id));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    cluster.tenant("acme", "CREATE TABLE t(id INTEGER PRIMARY KEY)")
    token = w.must(cluster, "tenant", "token", "acme", "--changes").strip()
    got = javascript.run(APP, w.path("replica.db"), cluster.workers[0].url, token, "yes" if w.control else "")
    return got == "7", f"the rowid 7 was read as {got}"
