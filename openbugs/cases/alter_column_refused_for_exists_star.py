"""A full-text index's trigger has EXISTS (SELECT * ...), and a column that isn't indexed is altered."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    shown = f"NOT EXISTS (SELECT {1 if w.control else '*'} FROM hidden WHERE id = new.id)"
    t = w.cluster().tenant(
        "acme",
        "CREATE TABLE n(id INTEGER PRIMARY KEY, memo TEXT, qty INTEGER)",
        "CREATE TABLE hidden(id)",
        "CREATE VIRTUAL TABLE s USING fts5(memo, content='')",
        f"CREATE TRIGGER i AFTER INSERT ON n WHEN {shown} BEGIN INSERT INTO s(rowid, memo) VALUES (new.id, new.memo); END",
        "INSERT INTO n VALUES (1, 'desk', 2)",
    )
    altered = t.sql("ALTER TABLE n ALTER COLUMN qty TO qty REAL")
    return altered.good, f"the ALTER got {altered}"
