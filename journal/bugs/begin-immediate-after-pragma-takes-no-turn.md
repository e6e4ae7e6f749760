# With `--concurrent`, BEGIN IMMEDIATE after a PRAGMA fails on any unrelated commit

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "a changed read" "is an ordinary one if the request that begins it has a `PRAGMA` before the `BEGIN`" "at once"

**How it showed.** On a concurrent tenant, one request sends `PRAGMA foreign_keys = ON`, `BEGIN IMMEDIATE` and a SELECT. Another client inserts into a different table. The transaction's first write then gets `SQLITE_BUSY`, with the advice to use `BEGIN IMMEDIATE`. 3 runs of 3. Without the PRAGMA it commits.

**Cause.** internal/worker/engine/statement.go rewrites the statement to `BEGIN DEFERRED`, and plan.go gives it no turn. transaction.go then gives it no transcript either, because of the PRAGMA. It is neither ordinary nor concurrent, and can't catch up.

**Of the same kind.** A deferred `BEGIN` after a PRAGMA has no transcript either, though the manual lets it write if its reads are unchanged.

**Fix.** The exception existed only because a transcript lacked `defer_foreign_keys`. That is now in the stream's settings, with which a transcript begins, so the exception is gone.

**Test.** `TestATransactionAfterAPragmaCanCatchUp`.
