# A temporary FTS5 table doesn't find its transaction's own rows, and the COMMIT fails

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**How it showed.** One request sends `BEGIN`, `CREATE VIRTUAL TABLE temp.search USING fts5(body)` and an INSERT of `hello`. In the next request, a search for `hello` finds nothing. After a second INSERT, `COMMIT` fails with "constraint failed". 3 runs of 3. If the table is made before the transaction, both are right.

**Cause.** The transaction hasn't read the main file, so internal/worker/engine/sqlite/conn.go takes it for idle, and parse.go resets the schema. That disconnects the table while it holds the new words in memory, and a second instance is connected beside it.

**Fix.** A connection's schema is not reset while its transaction has written to the temporary database.

**Test.** `TestATemporaryFullTextTableKeepsItsTransactionsRows`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
