# A `ROLLBACK` after a missed answer leaves the write turn taken

Status: fixed
Area: transactions
Severity: outage

**Found by** an independent tester (a model), by reading. A developer (a model) then showed it in a test of the engine.

**How it showed.** A client gives up waiting for a statement, and sends `ROLLBACK` or `close` with the baton that it has. That succeeded, but the writer kept the transaction, and the tenant's writes waited for 5 s.

**Cause.** The baton was one behind the stream, so the request was taken for a stranger's.

**Fix.** With the baton before the latest, a request that begins with `ROLLBACK` or has a `close` ends the stream. Any other still leaves it alone.

**Test.** `TestAClientThatMissedAnAnswerCanEndItsTransaction`.
