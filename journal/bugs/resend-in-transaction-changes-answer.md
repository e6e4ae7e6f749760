# A resent statement that rolled back its transaction doesn't get its first answer

Status: fixed

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Sent again, to any worker, a request that can write is not run again, and gets its first answer, SQL errors too."

**How it showed.** In a transaction, a keyed DELETE meets a trigger's `RAISE(ROLLBACK, 'the year is closed')`, and gets `SQLITE_CONSTRAINT` with that message. The same body and key, sent again at once to the same writer, get `STREAM_EXPIRED` and "run it again". `INSERT OR ROLLBACK` does the same. 3 runs of 3. With `ABORT` the resend gets the first answer. Nothing is applied twice.

**Cause.** A statement inside a transaction leaves no receipt. Its answer is kept on the stream, and only if that is still held (`perform`, internal/worker/engine/serve.go). A lost transaction's stream ends at once.

**Of the same kind.** Seen once: a keyed statement in a transaction whose answer is over 1 MiB. Its resend gets `STREAM_EXPIRED`, not `ANSWER_LOST`, and the live transaction keeps the write turn for 5 s after the client's ROLLBACK.

**Fix.** A write that loses its transaction in the write turn leaves a receipt. A resend whose answer was too large to keep ends its transaction at once. A concurrent transaction has no turn, and so no receipt: its resend gets `STREAM_EXPIRED`, as any does after a failover, and the manual now says so.

**Test.** `TestAResentStatementThatEndedItsTransactionGetsItsFirstAnswer` and `TestAResendWhoseAnswerWasTooLargeToKeepFreesTheTurn`.
