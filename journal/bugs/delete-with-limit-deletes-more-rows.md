# `DELETE ... LIMIT 1` deletes three rows when an index has its table's name

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model). A stream had a temporary index with the name of a main table, or the reverse. `DELETE FROM line ORDER BY cents LIMIT 1` deleted three rows, and `UPDATE` did likewise.

**Cause.** `keyOf` took any answer of `PRAGMA index_xinfo(table)` for the key of a table `WITHOUT ROWID`. That PRAGMA first looks for an index of the name in every schema.

**Fix.** It finds the table's schema first, within which no index can have its name. The rewriting also renamed a column such as `RETURNING b+?`, and now takes the names from the statement as it was sent.
`TestALimitIgnoresAnIndexOfItsTablesName` shows both. `PRAGMA table_list` would say `WITHOUT ROWID` outright, but it compiles every view of the schema.
