# `cancel --all` spares a transaction that is running a query, and it commits

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "A cancelled transaction never commits."

**How it showed.** A client sends `BEGIN IMMEDIATE` and `DELETE FROM items`, and then a long SELECT. An operator posts `{"all": true}` to `/cancel`. The answer lists it as cancelled, with `"writing": true`. The SELECT gets `SQLITE_INTERRUPT`, but the transaction keeps its changes and the write turn. Its `COMMIT` succeeds, and the table is empty. 3 runs of 3.

If the cancel arrives between two requests, the same transaction is rolled back. The operator can't choose which.

**Cause.** internal/worker/engine/watch.go skips a stream on which a request runs. The cancel only flags that request, and an interrupted query doesn't end its transaction.

**Of the same kind.** A transaction whose request waits for the turn, or has run under 2 ms, is neither listed nor cancelled (from the code; not run).

**Fix.** A cancel marks the stream, whether or not a request runs on it. The request heeds the mark before each statement and after the last, and loses the transaction. A COMMIT and the cancel decide under one mutex which came first. A transaction and its running request now have one id.

**Test.** `TestACancelEndsATransactionThatIsRunningAQuery` and `TestACancelEndsATransactionThatIsWaitingToCommit`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
