"""execute() of serverless/compat sends named arguments by position."""

from rig import Verdict, World, javascript

SYMPTOM = r"\[\(1, 100\), \(2, 99\)\]"
APP = """
const [url, authToken, client] = process.argv.slice(1);
const db = (await import(client)).createClient({ url, authToken });
await db.execute({ sql: "UPDATE accounts SET balance = balance - :amount WHERE id = :id", args: { id: 1, amount: 2 } });
console.log("done");
"""


def check(w: World) -> Verdict:
    cluster = w.cluster()
    w.must(cluster, "clients", "allow", "serverless-arguments")
    t = cluster.tenant("acme", "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance)", "INSERT INTO accounts VALUES (1, 100), (2, 100)")
    token = w.must(cluster, "tenant", "token", "acme").strip()
    javascript.run(APP, cluster.workers[0].url, token, "@libsql/client" if w.control else "@tursodatabase/serverless/compat")
    rows = t.do("SELECT * FROM accounts")
    return rows == [(1, 98), (2, 100)], f"after taking 2 from the first account, they are {rows}"
