# A clean stop or a move rolls back a transaction that has only just begun

Status: fixed
Area: transactions
Severity: refusal

**Found** by an independent tester (a model). In a rolling restart, read-only and concurrent transactions got `STREAM_EXPIRED` 16 to 170 ms after their `BEGIN`.

**Cause.** `Database.Drain` waited for the streams that were in a transaction. A transaction gets its stream only at the end of its first request, so one without the write turn was neither held back nor waited for.

**Fix.** A request that means to leave a transaction open is counted once it has its turn to write or read, under the mutex that `Drain` takes to hold back others. That costs one more lock.
`TestDrainWaitsForATransactionInItsFirstRequest` shows it.

**A wrong first fix** counted the request before it queued for that turn. [A handover then served the whole queue](handover-cuts-short-transaction-of-queue.md), and cut short the transaction that was open when its second ran out.

**A second cause** showed only on busy cores, in 9 of 16 runs of the tester's script, and always at the `COMMIT`. That had ended its transaction, so the handover went ahead while its answer still waited for a standby's word.
It was then sent to the next writer, with no receipt, since it had written nothing. We first blamed `holdLimit`, wrongly, and three repeats that passed nearly closed the matter.
A handover now also waits for the answers of requests in a transaction, within the same second. None of 16 runs then failed, and `TestAMoveWaitsForTheAnswerThatEndsAReadOnlyTransaction` shows it.
