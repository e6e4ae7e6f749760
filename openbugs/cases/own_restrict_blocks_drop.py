"""A table with both a CASCADE and a RESTRICT to itself can't be dropped, though SQLite drops it."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    action = "NO ACTION" if w.control else "RESTRICT"
    t = w.cluster().tenant("acme")
    t.do(
        f"CREATE TABLE notes(id INTEGER PRIMARY KEY, up REFERENCES notes ON DELETE CASCADE, undoes REFERENCES notes ON DELETE {action})",
        "INSERT INTO notes VALUES (1, NULL, NULL), (2, NULL, NULL), (3, 1, 2)",
    )
    dropped = t.insist("DROP TABLE notes")
    return dropped.good, f"the drop got {dropped}"
