# An ALTER TABLE or a DROP sets changes() to 0 if a trigger has a name in double quotes

Status: fixed
Area: sql
Severity: minor

An independent tester (a model) found it. After an insert of two rows and `ALTER TABLE t RENAME a TO c`, `changes()` gave 0, where SQLite keeps the count of the last write.

**Cause.** Before a statement takes a table, a view or a column away, Paddock checks the names of the triggers that use it, by an `EXPLAIN` of their writes. That resets the count. The same check before a `CREATE` already put it back.

**Fix.** Both checks now go through `keepingChanges`. Those after the statement run inside `asOne`, which restores the session. A migration has one check before its first statement and one after its last, so neither comes between a write and a query of its count. The fix costs nothing.

**Test.** `TestCheckingATriggersNamesLeavesTheCountOfChanges`.
