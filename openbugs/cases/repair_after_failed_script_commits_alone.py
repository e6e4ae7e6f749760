"""A script's COMMIT fails on a deferred key, and its program adds the missing row, as it could in SQLite.

These are the requests of `executeMultiple()` and `execute()` in `@libsql/client`.
"""

from rig import Verdict, World

SYMPTOM = r"1 invoices and 0 lines"


def check(w: World) -> Verdict:
    t = w.cluster().tenant(
        "acme",
        "CREATE TABLE invoices(id INTEGER PRIMARY KEY)",
        "CREATE TABLE lines(invoice REFERENCES invoices DEFERRABLE INITIALLY DEFERRED)",
    )
    script, repair = "BEGIN; INSERT INTO lines VALUES (1); {} COMMIT", "INSERT INTO invoices VALUES (1);"
    close = {"type": "close"}
    reply = t.post({"requests": [{"type": "sequence", "sql": script.format(repair if w.control else "")}, close]})
    assert reply.good == w.control, reply
    if not w.control:
        t.post({"requests": [{"type": "execute", "stmt": {"sql": repair}}, close]})
    [(invoices, lines)] = t.do("SELECT (SELECT count(*) FROM invoices), (SELECT count(*) FROM lines)")
    return invoices == lines, f"there are {invoices} invoices and {lines} lines"
