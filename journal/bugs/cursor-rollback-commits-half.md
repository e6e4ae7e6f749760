# After a long cursor with a conditional ROLLBACK, half a transaction commits

Status: open

**Found by** an independent tester (a model).

**The promise.** "So half a transaction never commits, even if the application ignores errors."

**How it showed.** With no fault, in every run. A `/v3/cursor` batch has a query of over 128 KiB, and then a `ROLLBACK` on the condition that a step fails.

1. Inside `BEGIN CONCURRENT`, after a debit. No step fails. The cursor ends with `BAD_REQUEST`, and the debit is rolled back. On the cursor's baton the credit then commits by itself, and `COMMIT` says "no transaction is active". 0.2.0 commits both.
2. The same, but a second query fails, so the `ROLLBACK` runs. Again only the credit is stored. 0.2.0 answers `STREAM_EXPIRED`, and stores nothing.
3. `BEGIN`, the query and that `ROLLBACK` on a new stream fail with `BAD_REQUEST`, though every statement is sound. In 0.2.0 that works, and the changelog has no upgrade step.

With a query of 10 rows all is right.

**Cause.** The fix of [the cursor's limit](read-only-cursor-hits-result-limit.md). `foresee` (internal/worker/engine/cursor.go) takes a conditional `ROLLBACK` for certain, so the early baton is outside any transaction. `keepPromise` then ends the transaction, but the baton that has left stays good. By reading, the same follows when a cursor with a later `COMMIT` is cut off inside a transaction.

**What would be right.** A batch whose ending depends on a condition works as before, and a baton that left early never lets the rest of a lost transaction commit.

**Test.** None yet.
