"""A table's triggers fill a full-text index through a view's trigger, and ALTER COLUMN changes the text."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    into = "s(s, rowid, body)" if w.control else "feed"
    t = w.cluster().tenant(
        "acme",
        "CREATE TABLE n(id INTEGER PRIMARY KEY, ref TEXT)",
        "CREATE VIRTUAL TABLE s USING fts5(body, content='')",
        "CREATE VIEW feed(op, k, body) AS SELECT 0, 0, 0",
        "CREATE TRIGGER f INSTEAD OF INSERT ON feed BEGIN INSERT INTO s(s, rowid, body) VALUES (new.op, new.k, new.body); END",
        f"CREATE TRIGGER i AFTER INSERT ON n BEGIN INSERT INTO {into} VALUES (NULL, new.id, new.ref); END",
        f"CREATE TRIGGER d AFTER DELETE ON n BEGIN INSERT INTO {into} VALUES ('delete', old.id, old.ref); END",
        "INSERT INTO n VALUES (1, '0042')",
    )
    t.sql("ALTER TABLE n ALTER COLUMN ref TO ref INTEGER")
    found = t.do("DELETE FROM n", "INSERT INTO n(ref) VALUES (7)", "SELECT n.* FROM s('0042') JOIN n ON id = s.rowid")
    return not found, f"a search for 0042 finds {found}"
