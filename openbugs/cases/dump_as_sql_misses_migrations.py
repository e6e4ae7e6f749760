"""A dump whose statements each come in a request of their own never takes the migrations that it lacks."""

from rig import CLOSE, Verdict, World

TABLE = 'CREATE TABLE IF NOT EXISTS "Entry"(amount);'
DUMP = ["PRAGMA defer_foreign_keys=TRUE;", TABLE, 'INSERT INTO "Entry" VALUES(5);']


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("1_first", TABLE))
    w.must(c, "migrate", "add", w.migration("2_cents", 'UPDATE "Entry" SET amount = amount * 100;'))
    t = c.tenant("acme", "SELECT 1")
    for sql in ["\n".join(DUMP)] if w.control else DUMP:
        assert t.deliver({"requests": [{"type": "sequence", "sql": sql}, CLOSE]}).ok
    amounts = t.do('SELECT amount FROM "Entry"')
    return amounts != [(5,)], f"a dump from before the migration to cents left the amounts {amounts}"
