# After a failed libsql-client-go script, the rest of its transaction commits statement by statement

Status: fixed
Area: transactions
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "So half a transaction never commits, even if the application ignores errors."

**How it showed.** With `libsql-client-go`, and no fault, in 3 runs of 3. Each case inserts a debit, meets an error, goes on to insert a credit, and commits. The COMMIT fails with "no transaction is active". The credit is stored, and the debit isn't.

1. Inside a `sql.Tx`, `Exec` gets a script with its own `BEGIN` and `COMMIT`, as dumps and migration files have. Its `BEGIN` fails. The ROLLBACK that the client adds to every script then ends the outer transaction.
2. On a `sql.Conn`, `Exec` gets `BEGIN; INSERT...; INSERT...`, whose last statement fails. This is just the manual's case: a conditional `ROLLBACK` and no `COMMIT`.

With the `BEGIN` outside the script, the later statements get `STREAM_EXPIRED`, and nothing is stored.

**Cause.** `RolledBackUnasked` (internal/base/hrana/abort.go) gives up if any step's text is a COMMIT, even one that was skipped and belongs to a BEGIN that failed. `steps` (internal/worker/engine/requests.go) asks it only if the transaction was open before the batch.

**Of the same kind.** By reading: the stand-in for a refused request uses the same rule. A script in a `sql.Tx` whose `END`, `COMMIT` or `ROLLBACK` is skipped after an earlier failure.

**Fix.** A ROLLBACK on failure loses the transaction unless the batch has both its beginning and its end, or a COMMIT of it ran and failed. The stand-in for a refusal has the same rule. The cost: a hand-written batch that finishes an open transaction, and fails before its COMMIT, needs one more ROLLBACK.

**Test.** `TestAScriptThatLeavesItsTransactionOpenLosesItWhenItFails` and `TestALostTransactionLeavesItsStreamAllThatABatonCarries`.
