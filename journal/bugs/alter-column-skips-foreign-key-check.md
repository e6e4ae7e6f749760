# ALTER COLUMN added a foreign key that rows broke

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), while the index of another key's parent was dropped, as drizzle-kit does.

**Cause** `PRAGMA foreign_key_check` gives up on a whole table if one key lacks its index, and such a table was then passed over. Only counts of orphans were compared.

**Fix** Each key is checked by a join of its own, which needs no index, and orphans are compared by value. A parent column may no longer lose the `UNIQUE` that a key needs: SQLite is asked before and after, through an empty table that has only that key.

**Test** `TestAlterColumnChecksEachForeignKeyByItself`.
