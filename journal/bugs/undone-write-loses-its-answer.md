# A resent request that wrote and then rolled back got `STREAM_EXPIRED`

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), as a lead. Nothing applied either time.

**The promise.** "Inside a transaction, a resend gets its first answer too, unless the transaction has been lost since" (docs/reference/api.md).

**How it showed.** In a concurrent transaction, send `INSERT … RETURNING` and `ROLLBACK` in one request, with a key. The same again gets `STREAM_EXPIRED`, not the row.
We took it for a matter of concurrent transactions, but any transaction does the same if `close` stands in place of `ROLLBACK`.

**Cause.** No attempt at such a request can commit, so it leaves no receipt. Only its stream could repeat the answer, and that ended with the transaction.

**Fix.** The stream lingers with nothing but that answer (`linger`, internal/worker/engine/park.go). It counts among the tenant's [last 8](rolled-back-streams-refuse-transactions.md).
The answer's baton doesn't name it, so its client goes on as before when it is dropped.

| Option | Why not |
|---|---|
| Take the write turn, and leave a receipt | The transaction would have to catch up, so a trial that was never to commit could meet a conflict |
| Hold the stream as for a lost transaction | Its baton names it, so the ninth would close the first one's stream |

**Cost.** At first such a stream [kept its tenant awake](undone-write-keeps-tenant-awake.md). Now a sleep loses the answer, as a failover loses any inside a transaction.
A request that both begins a transaction and undoes it, with no receipt, has no stream. It runs again, as a read does, and applies nothing again.

**Test.** `TestAResentWriteThatItsRequestRolledBackGetsItsFirstAnswer`.
