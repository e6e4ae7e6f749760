"""A rebuild that sends each statement apart fails after it has dropped the old table, if a view names that."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE accounts(id INTEGER PRIMARY KEY)")
    t.do("CREATE VIEW ids AS SELECT id FROM accounts", "INSERT INTO accounts VALUES (1)")
    legacy = "PRAGMA legacy_alter_table=ON"
    t.do(legacy)
    t.do("CREATE TABLE new_accounts(id INTEGER PRIMARY KEY, name)")
    t.do("INSERT INTO new_accounts(id) SELECT id FROM accounts")
    t.do("DROP TABLE accounts")
    before = [legacy] if w.control else []
    renamed = t.insist(*before, "ALTER TABLE new_accounts RENAME TO accounts")
    read = t.insist("SELECT id FROM accounts")
    return read.good, f"the rename got {renamed}, and a read of the table {read}"
