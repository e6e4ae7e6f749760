# A resent statement that rolled back its transaction doesn't get its first answer

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Sent again, to any worker, a request that can write is not run again, and gets its first answer, SQL errors too."

**How it showed.** In a transaction, a keyed DELETE meets a trigger's `RAISE(ROLLBACK, 'the year is closed')`, and gets `SQLITE_CONSTRAINT` with that message. The same body and key, sent again at once to the same writer, get `STREAM_EXPIRED` and "run it again". `INSERT OR ROLLBACK` does the same. 3 runs of 3. With `ABORT` the resend gets the first answer. Nothing is applied twice.

**Cause.** A statement inside a transaction leaves no receipt. Its answer is kept on the stream, and only if that is still held (`perform`, internal/worker/engine/serve.go). A lost transaction's stream ends at once.

**Of the same kind.** Seen once: a keyed statement in a transaction whose answer is over 1 MiB. Its resend gets `STREAM_EXPIRED`, not `ANSWER_LOST`, and the live transaction keeps the write turn for 5 s after the client's ROLLBACK.

**Fix.** A write that loses its transaction in the write turn leaves a receipt. A resend whose answer was too large to keep ends its transaction at once. A concurrent transaction has no turn, and so no receipt. At first only the manual said so. Now the writer holds its stream for one more request, with the answer.

Two resends still get `STREAM_EXPIRED`, as 0.2.0's manual says of any request in a lost transaction, and of any refusal in one. An answer over 1 MiB isn't kept. And after a failover nobody has the first answer,
which reported a change that is gone: to keep it would take a log record for each statement, and would only put off the same error until the next request.

**Test.** `TestAResentStatementThatEndedItsTransactionGetsItsFirstAnswer` and `TestAResendWhoseAnswerWasTooLargeToKeepFreesTheTurn`.

[Those streams once filled a tenant's room](rolled-back-streams-refuse-transactions.md), so only its last 8 are held.
