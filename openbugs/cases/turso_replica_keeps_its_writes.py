"""A replica of @tursodatabase/sync reports a write that its tenant never gets."""

from rig import Verdict, World, javascript

SYMPTOM = r"succeeded, and the tenant has \[\]"
APP = """
import { connect } from "@tursodatabase/sync";
const [path, url, authToken, first] = process.argv.slice(1);
const db = await connect({ path, url, authToken });
await db.exec(first);
console.log(await db.exec("INSERT INTO t VALUES (1)").then(() => "succeeded", () => "failed"));
process.exit(0);
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "turso-sync")
    t = cluster.tenant("acme", "CREATE TABLE t(v)")
    token = w.must(cluster, "tenant", "token", "acme", "--read-only").strip()
    told = javascript.run(APP, w.path("replica.db"), cluster.workers[0].url, token, f"PRAGMA query_only = {int(w.control)}")
    rows = t.do("SELECT v FROM t")
    return bool(rows) == (told == "succeeded"), f"the write {told}, and the tenant has {rows}"
