# A TEMP table that was dropped in a lost transaction is forgotten, and statements hit the main table

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "with temporary tables lasts 5 idle minutes" "gets `STREAM_EXPIRED` and is closed"

**How it showed.** A tenant has a table `items` with three rows. A stream makes a TEMP table `items`, then sends `BEGIN IMMEDIATE` and `DROP TABLE temp.items`. A move loses the transaction. `ROLLBACK` succeeds, which in SQLite brings the TEMP table back. The stream goes on without it, and `DELETE FROM items` empties the main table, with no error. 3 of 3 runs. Without the move, the main table keeps its rows.

**Cause.** The baton's `hasTemp` (internal/worker/engine/park.go) says whether the connection has temporary tables now. It ignores those that a rollback would bring back. So internal/worker/engine/resume.go sees nothing lost.

**Of the same kind.** By reading: a transaction lost to silence, a failover or a refusal; TEMP views and triggers; and internal/worker/engine/statement.go.

**Fix.** A connection counts as having temporary objects until the transaction that dropped them has ended, and the baton says so. If they are gone, the first statement after ROLLBACK gets `STREAM_EXPIRED`, and only that closes the stream: a baton that was simply missing let a client start a new stream, unwarned.

**Test.** `TestALostTransactionLeavesTemporaryTablesOrClosesItsStream`.
