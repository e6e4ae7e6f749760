"""A transaction that a refusal called rolled back goes on and commits, if the refused request is sent again."""

from dataclasses import replace

from rig import Verdict, World
from rig.tenant import Stream


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v)")
    stream, second, key = Stream(t), "INSERT INTO t VALUES (2)", {"Idempotency-Key": "second"}
    stream.do("BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)")
    refused = replace(stream, tenant=t.using("no-token"))
    answer = refused.sql(second, headers=key)
    assert answer.ok and "the transaction was rolled back" in str(answer.body), answer
    if w.control:
        stream.baton = refused.baton
    stream.sql(second, headers=key)
    stream.sql("COMMIT")
    stream.sql("ROLLBACK")
    rows = t.do("SELECT v FROM t")
    return not rows, f"the transaction was called rolled back, and the table has {rows}"
