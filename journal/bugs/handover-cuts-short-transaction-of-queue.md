# A clean stop or a move rolls back a short transaction when many are queued

Status: fixed
Area: transactions
Severity: refusal

**Found** by an independent tester (a model), before any release had it. With 40 clients that ran transactions of 50 ms, nearly every handover gave one of them `STREAM_EXPIRED`.

**Cause.** The first fix of [another bug](handover-loses-short-transaction.md) made `Database.Drain` wait for transactions that were only queued for the write turn. They went on beginning until its second was over, and it evicted the last. That fix's test had no queue.

**Fix.** A new transaction counts only once it has its turn to write or read. If a handover has begun by then, it gives the turn back and waits, so it runs at the next writer. If the handover is called off, it queues again, and may have lost its place.
`TestDrainHoldsBackTheTransactionsThatAreQueued` shows it.
