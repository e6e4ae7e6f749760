"""migrate() of the serverless client leaves keys on."""

from rig import Verdict, World, javascript

SYMPTOM = r"^0 of 1"
APP = """
import { createClient } from "@tursodatabase/serverless/compat";
const [url, authToken, control] = process.argv.slice(1);
const db = createClient({ url, authToken });
await (control ? db.executeMultiple("PRAGMA foreign_keys=OFF; DELETE FROM p; PRAGMA foreign_keys=ON") : db.migrate(["DELETE FROM p"]));
await db.close();
console.log("done");
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "serverless-cascades")
    t = cluster.tenant("acme", "CREATE TABLE p(id INTEGER PRIMARY KEY)", "CREATE TABLE c(p REFERENCES p ON DELETE CASCADE)")
    t.do("INSERT INTO p VALUES (1)", "INSERT INTO c VALUES (1)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    javascript.run(APP, cluster.workers[0].url, token, "yes" if w.control else "")
    [(left,)] = t.do("SELECT count(*) FROM c")
    return left == 1, f"{left} of 1 children are left"
