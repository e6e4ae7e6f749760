# A write that fails on `result_bytes` doesn't roll its transaction back, so the other half commits

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "by a limit that ends a write" "Half a transaction never commits."

**How it showed.** With `result_bytes` at 1 MiB, a transaction inserts an invoice, and then its attachment of 8 MiB. That fails with "SQLITE_TOOBIG: … exceeds the limit result_bytes". `COMMIT` succeeds, and the invoice is stored alone. 3 runs of 3. If `transaction_bytes` stops the same INSERT, `COMMIT` gets `STREAM_EXPIRED`, as docs/applications/sql.md says of every limit.

**Cause.** internal/worker/engine/sqlite/errors.go turns SQLite's error into the limit's, without marking the connection broken as the other limits do.

**Of the same kind.** A write that is refused because the answer is already over `result_bytes` (internal/worker/engine/requests.go); read in the code, not run.

**Fix.** Errors of limits and cancels are marked as imposed. One that ends or refuses any statement but a query, or a query once the transaction has written, goes to `loseTransaction`, the one function that loses a transaction. The cost: a program can't catch such an error and go on in the same transaction.

**Test.** `TestALostTransactionLeavesItsStreamAllThatABatonCarries`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
