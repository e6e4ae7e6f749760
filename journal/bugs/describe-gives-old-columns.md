# `describe` gives a table's old columns after its own transaction has changed them

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A client sees its own acknowledged writes." "Tenants speak Hrana, in versions 2 and 3."

**How it showed.** A transaction adds a column, runs `SELECT * FROM entries`, and drops another column. `describe` of that SELECT then lists the dropped column, while `execute` on the same stream doesn't. 3 runs of 3. If the text wasn't used before the change, both agree. `prepare().columns()` of `@tursodatabase/serverless` is this answer. Seen once each: the same after `RENAME COLUMN`, and success after `DROP TABLE`.

**Cause.** `Describe` (internal/worker/engine/sqlite/execute.go) takes the connection's cached statement. SQLite prepares an expired one again only when it is stepped, and `describe` never steps.

**Fix.** A connection that may have changed its schema prepares the statement anew for `describe`.

**Test.** `TestDescribeSeesItsTransactionsSchema`.
