"""A connection of @tursodatabase/serverless fails for good after an outage that takes a statement and its ROLLBACK."""

from rig import Verdict, World, javascript

SYMPTOM = r"STREAM_EXPIRED: the client dropped its transaction's baton"
APP = """
import { connect } from "@tursodatabase/serverless";
const [url, authToken, lost] = process.argv.slice(1);
const send = fetch;
let toLose = 0;
globalThis.fetch = (...args) => (toLose-- > 0 ? Promise.reject(new TypeError("fetch failed")) : send(...args));
const db = connect({ url, authToken });
const transfer = db.transaction(async (outage) => {
  await db.run("INSERT INTO t VALUES (-1)");
  toLose = outage;
  await db.run("INSERT INTO t VALUES (1)");
});
await transfer(Number(lost)).catch(() => {});
console.log(await transfer(0).then(() => "committed", (error) => error.message));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    cluster.tenant("acme", "CREATE TABLE t(v)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    got = javascript.run(APP, cluster.workers[0].url + "/db/acme/", token, "1" if w.control else "2")
    return got == "committed", f"the next transaction: {got}"
