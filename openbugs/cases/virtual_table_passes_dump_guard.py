"""A dump in which a virtual table comes before the first row is loaded into a tenant that has taken migrations."""

from rig import CLOSE, Verdict, World

TABLE = 'CREATE TABLE IF NOT EXISTS "Entry"(amount);'
SEARCH = (
    "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)"
    "VALUES('table','notes','notes',0,'CREATE VIRTUAL TABLE notes USING fts5(text)');"
)


def check(w: World) -> Verdict:
    c = w.cluster()
    w.must(c, "migrate", "add", w.migration("1_first", TABLE))
    w.must(c, "migrate", "add", w.migration("2_cents", 'UPDATE "Entry" SET amount = amount * 100;'))
    t = c.tenant("acme", "SELECT 1")
    search = [] if w.control else ["PRAGMA writable_schema=ON;", SEARCH]
    dump = ["PRAGMA foreign_keys=OFF;", "BEGIN TRANSACTION;", *search, TABLE, "INSERT INTO Entry VALUES(5);", "COMMIT;"]
    reply = t.post({"requests": [{"type": "sequence", "sql": "\n".join(dump)}, CLOSE]})
    amounts = t.do("SELECT amount FROM Entry")
    return amounts != [(5,)], f"a dump from before the migration to cents left the amounts {amounts}, and got {reply}"
