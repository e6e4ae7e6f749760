"""A refused request is told that its SQL was stored, and the id then runs the old text."""

from rig import Stream, Verdict, World, execute
from rig.hrana import Json


def store(sql: str) -> Json:
    return {"type": "store_sql", "sql_id": 1, "sql": sql}


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE invoices(id INTEGER PRIMARY KEY)", "INSERT INTO invoices VALUES (1)")
    s = Stream(t)
    assert s.send(store("DELETE FROM invoices"), execute("BEGIN")).good
    assert "SQLITE_CONSTRAINT" in s.sql("INSERT OR ROLLBACK INTO invoices VALUES (1)").error
    if not w.control:  # any refusal would do
        c.must("DELETE", t.path + "/tokens")
    told = s.send(execute("ROLLBACK"), {"type": "close_sql", "sql_id": 1}, store("SELECT id FROM invoices"))
    if told.error or not s.baton:
        return True, f"the client was told {told}"
    s.tenant = t = t.using(c.must("POST", t.path + "/tokens")["token"])
    s.send({"type": "execute", "stmt": {"sql_id": 1}})
    left = t.do("SELECT id FROM invoices")
    return left == [(1,)], f"the stored SELECT left the invoices {left}"
