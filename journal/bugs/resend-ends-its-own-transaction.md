# A resend waits 5 s for its own first send's transaction, and then ends it

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "`Idempotency-Key` makes any request safe to repeat."

**How it showed.** A keyed script has `BEGIN`, an INSERT and `COMMIT`. The COMMIT fails on a deferred foreign key, so the transaction stays open, as in SQLite. The request is sent again. The resend takes 5 s, and gets the first answer, which says that the transaction is open. But the resend has ended it: mending the key and committing get `STREAM_EXPIRED`. 3 runs of 3. Without the resend, they commit.

**Cause.** `serve` (internal/worker/engine/serve.go) looks for the stream that the key opened only if the plan means to leave a transaction open. With a COMMIT in the text it doesn't. So the resend queues for the write turn to look for its receipt, and counts as a writer that waits for a silent transaction.

**Of the same kind.** By reading: any script or batch that stops at an error between its BEGIN and COMMIT, and a resend that is queued for the turn before its first send has opened the stream.

**Fix.** Any request that may begin a transaction looks for the stream that its key opened. A resend that is queued before its first send has opened the stream was [mended later](resend-queued-with-first-send-waits.md).

**Test.** `TestAResendLeavesItsFirstSendsTransactionOpen`.
