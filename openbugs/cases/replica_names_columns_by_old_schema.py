"""After a sync that drops a column, a libSQL replica gives values under other columns' names."""

from rig import Verdict, World, javascript

SYMPTOM = r"read as 190$"
APP = """
import { createClient } from "@libsql/client";
const [path, url, authToken, control] = process.argv.slice(1);
const replica = createClient({ url: "file:" + path, syncUrl: url, authToken });
await replica.sync();
await replica.execute("SELECT * FROM invoice");
await createClient({ url, authToken }).execute("ALTER TABLE invoice DROP COLUMN note");
await replica.sync();
if (control) await replica.execute("SELECT 1 FROM sqlite_schema");
console.log(String((await replica.execute("SELECT * FROM invoice")).rows[0].net));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    cluster.tenant("acme", "CREATE TABLE invoice(note, net, tax)", "INSERT INTO invoice VALUES ('x', 1000, 190)")
    token = w.must(cluster, "tenant", "token", "acme", "--changes").strip()
    net = javascript.run(APP, w.path("replica.db"), cluster.workers[0].url, token, "yes" if w.control else "")
    return net == "1000", f"a net of 1000 was read as {net}"
