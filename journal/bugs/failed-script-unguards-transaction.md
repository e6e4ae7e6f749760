# After a failed libsql-client-go script, the rest of its transaction commits statement by statement

Status: open

**Found by** an independent tester (a model).

**The promise.** "So half a transaction never commits, even if the application ignores errors."

**How it showed.** With `libsql-client-go`, and no fault, in 3 runs of 3. Each case inserts a debit, meets an error, goes on to insert a credit, and commits. The COMMIT fails with "no transaction is active". The credit is stored, and the debit isn't.

1. Inside a `sql.Tx`, `Exec` gets a script with its own `BEGIN` and `COMMIT`, as dumps and migration files have. Its `BEGIN` fails. The ROLLBACK that the client adds to every script then ends the outer transaction.
2. On a `sql.Conn`, `Exec` gets `BEGIN; INSERT ...; INSERT ...`, whose last statement fails. This is just the manual's case: a conditional `ROLLBACK` and no `COMMIT`.

With the `BEGIN` outside the script, the later statements get `STREAM_EXPIRED`, and nothing is stored.

**Cause.** `RolledBackUnasked` (internal/base/hrana/abort.go) gives up if any step's text is a COMMIT, even one that was skipped and belongs to a BEGIN that failed. `steps` (internal/worker/engine/requests.go) asks it only if the transaction was open before the batch.

**What would be right.** A conditional last ROLLBACK that succeeds leaves the transaction lost, unless the batch itself began that transaction and has a COMMIT for it.

**Of the same kind.** By reading: the stand-in for a refused request uses the same rule. A script in a `sql.Tx` whose `END`, `COMMIT` or `ROLLBACK` is skipped after an earlier failure.

**Test.** None yet.
