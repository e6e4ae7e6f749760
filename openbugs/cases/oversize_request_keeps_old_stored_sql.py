"""After a request that was too large, an id of stored SQL runs its earlier text."""

from rig import Stream, Verdict, World, execute
from rig.hrana import Json


def store(sql: str) -> Json:
    return {"type": "store_sql", "sql_id": 1, "sql": sql}


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE invoices AS SELECT 1")
    s = Stream(t)
    assert s.send(store("DELETE FROM invoices"), execute("BEGIN IMMEDIATE")).good
    assert s.send({"type": "close_sql", "sql_id": 1}, store("SELECT 1"), execute("SELECT 1" + " " * (0 if w.control else 33 << 20))).status
    s.send(execute("ROLLBACK"), {"type": "execute", "stmt": {"sql_id": 1}})
    left = t.do("SELECT * FROM invoices")
    return left == [(1,)], f"the id that was to be a SELECT left the invoices {left}"
