"""The audit log leaves out a statement that is the end of an earlier one."""

from rig import Verdict, World, until


def check(w: World) -> Verdict:
    c, statements = w.cluster(), ["EXPLAIN QUERY PLAN DELETE FROM entries WHERE id > 0", "DELETE FROM entries WHERE id > 0"]
    support = c.tenant("acme", "CREATE TABLE entries AS SELECT 1 AS id").using(c.named_token("support"))
    support.do(*(statements[::-1] if w.control else statements))
    events = until(lambda: [event for event in c.audit("tenant=acme") if "DELETE" in event.get("detail", "")], 20)
    assert events
    logged = [sql.strip() for event in events for sql in event["detail"].split(";")]
    return any(sql.startswith("DELETE") for sql in logged), f"the token deleted all rows, and the log has {logged}"
