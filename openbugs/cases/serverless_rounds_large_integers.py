"""serverless/compat rounds an integer beyond 2^53."""

from rig import Verdict, World, javascript

SYMPTOM = r"read as 9007199254740992$"
APP = """
import { createClient } from "@tursodatabase/serverless/compat";
const [url, authToken, column] = process.argv.slice(1);
const { rows } = await createClient({ url, authToken }).execute(`SELECT ${column} FROM t`);
console.log(String(rows[0][0]));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "serverless-integers")
    cluster.tenant("acme", "CREATE TABLE t(v)", "INSERT INTO t VALUES (9007199254740993)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    got = javascript.run(APP, cluster.workers[0].url, token, "CAST(v AS TEXT)" if w.control else "v")
    return got == "9007199254740993", f"9007199254740993 was read as {got}"
