"""A rebuild that renames the old table first, with each statement apart, strands its children if the writer forgets its first PRAGMA."""

from rig import Verdict, World

REBUILD = [
    "PRAGMA foreign_keys=OFF",
    "ALTER TABLE accounts RENAME TO old_accounts",
    "CREATE TABLE accounts(id INTEGER PRIMARY KEY, name)",
    "INSERT INTO accounts(id) SELECT id FROM old_accounts",
    "DROP TABLE old_accounts",
]


def check(w: World) -> Verdict:
    c = w.cluster()
    t = c.tenant("acme", "CREATE TABLE accounts(id INTEGER PRIMARY KEY)")
    t.do("CREATE TABLE entries(account REFERENCES accounts)", "INSERT INTO accounts VALUES (1)", "INSERT INTO entries VALUES (1)")
    t.do("PRAGMA legacy_alter_table=ON")
    if not w.control:
        w.must(c, "tenant", "sleep", "acme")
    for sql in REBUILD:
        reply = t.insist(sql)
        if not reply.good:
            assert "would follow accounts" in reply.error, reply
            break
    ((parent,),) = t.do("SELECT \"table\" FROM pragma_foreign_key_list('entries')")
    return parent == "accounts", f"after the rebuild, entries refers to {parent}"
