# A refused request is told that its SQL was stored, and the id then runs the old text

Status: fixed
Area: sql
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Outside a transaction a stream never expires, and keeps up to 8 KiB of stored SQL." "Requests are never silently lost."

**How it showed.** A stream stores `DELETE FROM invoices WHERE id = ?` as 1, and loses a transaction to `INSERT OR ROLLBACK`. Its next request has `ROLLBACK`, `close_sql` 1, and `store_sql` of a SELECT as 1. That request is refused, here because the token was revoked. The answer is a 200 in which all three are `ok`, with a baton. With a new token, the client executes id 1, and the DELETE runs. 3 runs of 3. Without the refusal, the SELECT runs. Stock clients close the stream with their ROLLBACK, so this takes a client that keeps its stream.

**Cause.** The stand-in for a refusal (`standIn.requests`, internal/base/hrana/abort.go) answers `store_sql` and `close_sql` as done. But it can't sign a baton, so it returns the old one, with the old texts. Any refusal does it, at a worker or at the proxy.

**Of the same kind.** Today only the baton of a transaction that is already lost has texts. Once every transaction's baton carries them, a refusal of any request in a transaction will do this.

**Fix.** The stand-in adds a second mark to the baton, and the writer then closes the stream after its transaction. Failing the `store_sql` instead looked simpler, but a client that takes that for a broken stream would hide the refusal.

**Test.** `TestARefusedChangeOfStoredSQLNeverRunsTheOldText`.
