# A resent COMMIT whose body was cut was told "rolled back", though it had committed

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** A keyed request with an INSERT and COMMIT lost its answer. Its resend broke off 100 bytes early, and got `STREAM_EXPIRED`. The client ran the
transaction again, which left two rows.

**Cause.** `abort` took every `BAD_REQUEST` for a fault of the request itself, which no earlier send could have passed. But a cut body, a damaged header and a
tenant that was replaced have that code too.

**Fix.** Every refusal of a keyed request leaves its earlier sends in doubt. One exception stays, since it is certain: a body over the 32 MiB that no worker
takes. A keyed body inside a transaction that isn't valid JSON now gets `OUTCOME_UNKNOWN` too.

**Test.** `TestAKeyedCommitWhoseBodyBreaksOffMayHaveCommitted` and `TestEveryRefusalInsideATransactionComesInBand` in `worker/front/httpapi`.
