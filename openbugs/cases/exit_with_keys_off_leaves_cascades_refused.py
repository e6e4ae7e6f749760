"""A program that exits with keys off leaves cascades refused."""

from rig import Verdict, World, javascript

APP = """
import { createClient } from "@tursodatabase/serverless/compat";
const [url, authToken, control] = process.argv.slice(1);
const db = createClient({ url, authToken });
await db.execute("PRAGMA foreign_keys=OFF");
if (control) db.close();
console.log("done");
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    t = cluster.tenant("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)")
    t.do("INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    javascript.run(APP, cluster.workers[0].url, token, "yes" if w.control else "")
    good = t.insist("DELETE FROM p").good
    return good, f"a later DELETE succeeded: {good}"
