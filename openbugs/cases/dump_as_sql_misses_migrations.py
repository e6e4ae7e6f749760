"""A dump that a client other than the shell sends to a migrated tenant never takes the migrations that it lacks."""

from rig import CLOSE, Verdict, World

TABLE = 'CREATE TABLE IF NOT EXISTS "Entry"(amount);'
DUMP = f"""PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n{TABLE}\nINSERT INTO "Entry" VALUES(5);\nCOMMIT;\n"""


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("1_first", TABLE))
    w.must(c, "migrate", "add", w.migration("2_cents", 'UPDATE "Entry" SET amount = amount * 100;'))
    t = c.tenant("acme", "SELECT 1")
    if w.control:
        w.cli(c, "shell", "acme", stdin=DUMP)
    else:
        t.post({"requests": [{"type": "sequence", "sql": DUMP}, CLOSE]})
    amounts = t.do('SELECT amount FROM "Entry"')
    return amounts != [(5,)], f"a dump from before the migration to cents left the amounts {amounts}"
