"""Blind inserts and increments conflict when their table has an ordinary trigger."""

from rig import Stream, Verdict, World

TABLES = [
    "CREATE TABLE e(id INTEGER PRIMARY KEY, v)",
    "CREATE TABLE total AS SELECT 0 AS n",
    "CREATE VIRTUAL TABLE f USING fts5(v, content=e, content_rowid=id)",
]
TRANSACTIONS = {  # by trigger
    "AFTER INSERT ON e BEGIN INSERT INTO f(rowid, v) VALUES (new.id, new.v); END": [
        "INSERT INTO e(v) VALUES ('a b')",
        "INSERT INTO e(v) VALUES ('c d')",
    ],
    "AFTER INSERT ON e BEGIN UPDATE total SET n = n + 1; END": ["INSERT INTO e(v) VALUES (1), (2)"],
    "AFTER UPDATE ON total BEGIN SELECT RAISE(ABORT, 'negative') WHERE new.n < 0; END": [
        "INSERT INTO e(v) VALUES (1)",
        "UPDATE total SET n = n + 1",
    ],
}


def check(w: World) -> Verdict:
    c, errors = w.cluster(), []
    for i, (trigger, statements) in enumerate(TRANSACTIONS.items()):
        t = c.tenant(f"t{i}", *TABLES, "CREATE TRIGGER t " + trigger)
        for _ in range(3):
            a, b = Stream(t), Stream(t)
            for s in a, b:
                s.do("BEGIN CONCURRENT", *statements)
            errors += [error for s in ((a, b) if w.control else (b, a)) if (error := s.sql("COMMIT").error)]
    return not errors, f"{len(errors)} of 9 pairs of blind transactions had a conflict {errors[:1]}"
