"""A rebuild that renames the old table first, with each statement on a stream of its own, leaves its children referring to no table."""

from rig import Verdict, World

REBUILD = [
    "PRAGMA legacy_alter_table=ON",
    "PRAGMA foreign_keys=OFF",
    "ALTER TABLE accounts RENAME TO old_accounts",
    "CREATE TABLE accounts(id INTEGER PRIMARY KEY, name)",
    "INSERT INTO accounts(id) SELECT id FROM old_accounts",
    "DROP TABLE old_accounts",
]


def check(w: World) -> Verdict:
    t = w.cluster().tenant("acme", "CREATE TABLE accounts(id INTEGER PRIMARY KEY)")
    t.do("CREATE TABLE entries(account REFERENCES accounts)", "INSERT INTO accounts VALUES (1)", "INSERT INTO entries VALUES (1)")
    for statements in [REBUILD] if w.control else [[sql] for sql in REBUILD]:
        t.do(*statements)
    ((parent,),) = t.do("SELECT \"table\" FROM pragma_foreign_key_list('entries')")
    return parent == "accounts", f"after the rebuild, entries refers to {parent}"
