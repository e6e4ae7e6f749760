"""A client that sends no ROLLBACK after a lost transaction's COMMIT, as Knex, can't write outside another."""

from rig import Verdict, World

SYMPTOM = r"STREAM_EXPIRED.*as with OR ROLLBACK\. Send ROLLBACK"


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE t(v NOT NULL)")
    baton = None
    another = ("BEGIN;", "COMMIT;") if w.control else ()
    for sql in ("BEGIN;", "INSERT OR ROLLBACK INTO t VALUES (NULL)", "COMMIT;", *another, "INSERT INTO t VALUES (1)"):
        reply = t.post({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]})
        assert reply.ok, reply
        baton = reply.json["baton"]
    return reply.good, f"the next write got {reply}"
