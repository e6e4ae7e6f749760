# A keyed transaction that is lost to a move uses up its key, and can never be run again

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "During failover or a move, requests may be delayed or refused with a retryable error." "Run it again from the start."

**How it showed.** A client uses `keyed_transaction` as docs/reference/api.md says, and sends its last INSERT in one request with the COMMIT. A move loses the transaction, so both get `STREAM_EXPIRED`: "run it again". But each new `BEGIN IMMEDIATE` with the key gets that same answer, for as long as the key is kept. The payment is never stored. 3 runs of 3. If the COMMIT travels alone, as with the Go client, the rerun commits.

**Cause.** On a lost transaction, a request with a write and a COMMIT still takes the turn (`admit`, internal/worker/engine/turn.go). `needsReceipt` (basis.go) then stores its answer under the transaction's key, though nothing of it ran.

**Of the same kind.** By reading: a transaction lost to a failover, to silence or to a refusal.

**Fix.** A request of a keyed transaction that was begun earlier leaves a receipt only if it comes to run its COMMIT.

**Test.** `TestAKeyedTransactionThatWasLostCanRunAgain`.
