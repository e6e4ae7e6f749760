"""A rebuild that renames the new table last, with each statement apart, is refused that rename after it has dropped the old table."""

from rig import Verdict, World


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE accounts(id INTEGER PRIMARY KEY)")
    t.do(
        "CREATE TABLE entries(amount)",
        "CREATE TABLE log(amount)",
        "CREATE TRIGGER logged AFTER INSERT ON entries BEGIN INSERT INTO log VALUES (NEW.amount); END",
        "INSERT INTO accounts VALUES (1)",
    )
    fresh = "new_accounts" if w.control else "new"
    t.do("PRAGMA legacy_alter_table=ON")
    t.do(f"CREATE TABLE {fresh}(id INTEGER PRIMARY KEY, name)")
    t.do(f"INSERT INTO {fresh}(id) SELECT id FROM accounts")
    t.do("DROP TABLE accounts")
    renamed = t.insist(f"ALTER TABLE {fresh} RENAME TO accounts")
    read = t.insist("SELECT id FROM accounts")
    return read.good, f"the rename got {renamed}, and a read of the table {read}"
