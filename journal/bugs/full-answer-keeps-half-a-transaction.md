# A write that is refused because the answer is full leaves its transaction open, and COMMIT stores the other half

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Half a transaction never commits" "by a limit that ends a write"

**How it showed.** With `result_bytes` at 1 MiB, a transaction inserts -5. Its next request has three SELECTs with long column names, which fill the answer, and then inserts 5. That INSERT gets `RESPONSE_TOO_LARGE`. COMMIT succeeds, and the table has only -5. 2 of 2 runs. The control has short names, and both rows.

**Cause.** internal/worker/engine/requests.go refuses the statement, and internal/worker/engine/statement.go returns that error before anything marks the transaction as lost.

**Of the same kind.** [too-big-write-keeps-half-a-transaction](too-big-write-keeps-half-a-transaction.md), by another path.

**Fix.** Errors of limits and cancels are marked as imposed. One that ends or refuses any statement but a query, or a query once the transaction has written, goes to `loseTransaction`, the one function that loses a transaction. That includes a refused `ROLLBACK TO`, after which COMMIT would have kept what the client meant to undo.

**Test.** `TestALostTransactionLeavesItsStreamAllThatABatonCarries`.
