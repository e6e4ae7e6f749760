"""A resent statement that rolled back its transaction doesn't get its first answer."""

from rig import Stream, Verdict, World
from rig.tenant import new_key


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE invoices(id INTEGER PRIMARY KEY)", "INSERT INTO invoices VALUES (1)")
    s, key = Stream(t), new_key()
    s.do("BEGIN IMMEDIATE")
    insert = f"INSERT OR {'ABORT' if w.control else 'ROLLBACK'} INTO invoices VALUES (1)"
    first, second = (Stream(t, baton=s.baton).sql(insert, headers=key).error for _ in range(2))
    assert "SQLITE_CONSTRAINT" in first, first
    return first == second, f"it got {first!r}, and then {second!r}"
