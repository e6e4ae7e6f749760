# An upsert whose trigger deleted its row corrupted the table

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), who tried the bugs that SQLite had lately mended. After an upsert of several rows, lookups by rowid found 2 of 4.

**Cause** A bug of SQLite 3.54.1, which left the rowids out of order.

**Fix** [The move to 3.55.0](../sqlite-build.md#the-move-to-3550). A table that is already damaged stays so, and `PRAGMA integrity_check` shows it.
`VACUUM` copies the disorder, so [the manual](../../docs/reference/sql.md#repairing-a-damaged-table) rebuilds the table. That was tried on one that 0.3.0 had damaged.

**Test** `TestBugsOfSQLiteAreMended`.
