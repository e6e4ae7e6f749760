"""A transaction that drops a table, and then its child that refers to itself and has a trigger, fails at COMMIT with no orphan left."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE users(id INTEGER PRIMARY KEY)")
    t.do(
        "CREATE TABLE notes(id INTEGER PRIMARY KEY, author REFERENCES users, up REFERENCES notes ON DELETE SET NULL)",
        "INSERT INTO users VALUES (1)",
        "INSERT INTO notes VALUES (1, 1, NULL), (2, 1, 1)",
    )
    if not w.control:
        t.do("CREATE TRIGGER noted AFTER INSERT ON notes BEGIN SELECT 1; END")
    t.insist("BEGIN", "PRAGMA defer_foreign_keys=ON", "DROP TABLE users", "DROP TABLE notes", "COMMIT")
    left = t.do("SELECT name FROM sqlite_schema WHERE name IN ('users', 'notes')")
    return not left, f"after the transaction, these tables are left: {left}"
