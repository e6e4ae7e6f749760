# After ROLLBACK, statements keep the temporary objects of the abandoned transaction, and change main tables wrongly

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Half a transaction never commits."

**How it showed.** A stream with a temporary table sends `BEGIN` and one change of the temporary schema. Later requests send a write, `ROLLBACK`, and that write again.

- A `CREATE TEMP TRIGGER` was rolled back. The trigger still fires, and its rows are committed.
- A `DROP TRIGGER` was rolled back. The trigger never fires.
- A `DROP TABLE temp.items` was rolled back. `DELETE FROM items` empties `main.items`, which the temporary table hides.

All in 3 runs of 3. With the change and the first write in one request, all are right.

**Cause.** The transaction hasn't read the main file, so internal/worker/engine/sqlite/conn.go takes it for idle, and parse.go resets the schema. That clears SQLite's note that the transaction changed a schema. `ROLLBACK` then expires no cached statement.

**Of the same kind.** [temp-full-text-table-forgets-rows](temp-full-text-table-forgets-rows.md) comes from the same reset. A fix for virtual tables alone would leave this.

**Fix.** A connection's schema is not reset while its transaction has written to the temporary database. SQLite checks the main file's cookie itself. Sparing every open transaction would have left `describe` with old columns.

**Test.** `TestRollbackRestoresTemporaryObjects`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
