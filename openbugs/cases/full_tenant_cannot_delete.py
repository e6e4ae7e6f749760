"""A tenant at its size limit can't delete rows that have a full-text index."""

import random

from rig import Verdict, World

SEARCH = [
    "CREATE VIRTUAL TABLE search USING fts5(body, content=notes, content_rowid=id)",
    "CREATE TRIGGER added AFTER INSERT ON notes BEGIN INSERT INTO search(rowid, body) VALUES (new.id, new.body); END",
    "CREATE TRIGGER gone AFTER DELETE ON notes BEGIN INSERT INTO search(search, rowid, body) VALUES ('delete', old.id, old.body); END",
]


def check(w: World) -> Verdict:
    c, dice = w.cluster(), random.Random(1)
    t = c.tenant("acme", "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)", *([] if w.control else SEARCH))
    c.limit(t, database_bytes=2_000_000)
    while (got := t.sql(("INSERT INTO notes(body) VALUES (?)", [" ".join(f"w{dice.randint(1, 50000)}" for _ in range(60))]))).good:
        pass
    assert "SQLITE_FULL" in got.error, got
    errors = [error for which in ("id % 10 = 0", "id % 2 = 0", "true") if (error := t.sql("DELETE FROM notes WHERE " + which).error)]
    return not errors, f"{len(errors)} of 3 deletes were refused {errors[:1]}"
