"""The libsql package turns names such as key, action, plan or first into capitals, so rows lack those fields."""

from rig import Verdict, World, javascript

SYMPTOM = r'"ACTION":"refund"'
APP = """
import Database from "libsql";
const [url, authToken, name] = process.argv.slice(1);
const db = new Database(url, { authToken });
db.exec(`CREATE TABLE events(${name} TEXT); INSERT INTO events VALUES ('refund')`);
const rows = ["SELECT * FROM events", `SELECT 'refund' AS ${name}`].map((sql) => db.prepare(sql).all()[0]);
console.log(JSON.stringify(rows));
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "libsql")
    t = cluster.tenant("acme")
    rows = javascript.run(APP, cluster.workers[0].url, t.token, '"action"' if w.control else "action")
    stored = t.do("SELECT name FROM pragma_table_info('events')")
    return rows == '[{"action":"refund"},{"action":"refund"}]', f"the column action is stored as {stored}, and the rows are {rows}"
