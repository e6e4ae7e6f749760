# After a conflict, a stream's PRAGMAs are as they were in the middle of the transaction

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "keeps its rowid, change counts, PRAGMAs" "applies nothing"

**How it showed.** One stream sends `BEGIN CONCURRENT`, `PRAGMA ignore_check_constraints = ON`, a SELECT, an UPDATE, and `PRAGMA ignore_check_constraints = OFF`. Another changes the row that it read, so `COMMIT` gets `SQLITE_BUSY`. After `ROLLBACK`, the setting is 1, though it was 0 both before the transaction and at its end. An UPDATE on that stream then commits a balance of -100 against `CHECK (balance >= 0)`. 3 runs of 3. Without the conflict the setting is 0, and the UPDATE is refused.

**Cause.** internal/worker/engine/catchup.go resets the session to the transaction's start, and runs the statements again only up to the one that differs. The conflict returns that half-way session in the baton.

**Of the same kind.** Every PRAGMA that is per stream, `last_insert_rowid()` and the change counts.

**Fix.** A catch-up that fails puts back the settings and counts that the client last saw.

**Test.** `TestAConflictLeavesItsStreamAsItsClientLastSawIt`.
