"""A replica of @tursodatabase/sync computes a virtual column and an added default otherwise than its tenant."""

from rig import Verdict, World, javascript

SYMPTOM = r"has 1\.13 1\.10, and the replica 1\.12 1\.1$"
APP = """
import Database from "libsql";
import { connect } from "@tursodatabase/sync";
const [path, url, authToken, control] = process.argv.slice(1);
const experimental = ["generated_columns"];
const db = control ? new Database(path, { syncUrl: url, authToken }) : await connect({ path, url, authToken, experimental });
if (control) db.sync();
const { vat, rate } = await (await db.prepare("SELECT vat, rate FROM t")).get();
console.log(vat, rate);
process.exit(0);
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql" if w.control else "turso-sync")
    t = cluster.tenant("acme", "CREATE TABLE t(id INTEGER PRIMARY KEY, net REAL, vat AS (round(net * 0.15, 2)))")
    t.do("INSERT INTO t VALUES (1, 7.5)", "ALTER TABLE t ADD rate TEXT DEFAULT 1.10")
    token = w.must(cluster, "tenant", "token", "acme", "--changes").strip()
    got = javascript.run(APP, w.path("replica.db"), cluster.workers[0].url, token, "yes" if w.control else "")
    [(vat, rate)] = t.do("SELECT vat, rate FROM t")
    return got == f"{vat} {rate}", f"the tenant has {vat} {rate}, and the replica {got}"
