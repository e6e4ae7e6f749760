# A conflict, RAISE(ROLLBACK) or OR ROLLBACK destroys a stream's temporary tables

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "with temporary tables lasts 5 idle minutes"

**How it showed.** A stream fills a temporary table, outside any transaction. Its next transaction ends in `RAISE(ROLLBACK)`, a failed `INSERT OR ROLLBACK`, or `SQLITE_BUSY` at a concurrent `COMMIT`. The client sends `ROLLBACK`, to run it again as the manual says. Every statement now gets `STREAM_EXPIRED`, "because it was idle for 5 minutes, exceeded a limit, or the tenant changed its writer". None of those happened. 3 cases of 3, in 3 runs of 3. After an ordinary error and `ROLLBACK` the table stays, as it always does in SQLite.

**Cause.** internal/worker/engine/park.go doesn't hold a stream whose transaction is `lost`, though its connection is sound. The connection is closed with the tables.

**Of the same kind.** Stored SQL over 8 KiB.

**Fix.** Every loss goes through `loseTransaction`, which rolls a connection with temporary objects back in SQLite and keeps it. The writer holds such a stream while its transaction is lost.

**Test.** `TestALostTransactionLeavesTemporaryTablesOrClosesItsStream` and `TestAConflictLeavesItsStreamAsItsClientLastSawIt`.
