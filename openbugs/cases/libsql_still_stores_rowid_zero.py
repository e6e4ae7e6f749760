"""get() of the libsql package reads last_insert_rowid() as 0 after an insert."""

from rig import Verdict, World, javascript

APP = """
import Database from "libsql";
const [url, authToken, control] = process.argv.slice(1);
const db = new Database(url, { authToken });
const work = () => {
  db.prepare("INSERT INTO t VALUES (7)").run();
  return db.prepare("SELECT last_insert_rowid() AS id").get().id;
};
console.log(String(control ? db.transaction(work)() : work()));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t(id INTEGER PRIMARY KEY)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    got = javascript.run(APP, cluster.workers[0].url, token, "yes" if w.control else "")
    return got == "7", f"the rowid 7 was read as {got}"
