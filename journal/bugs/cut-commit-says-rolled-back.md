# A resent COMMIT whose body was cut was told "rolled back", though it had committed

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A keyed request with an INSERT and COMMIT lost its answer. Its resend broke off 100 bytes early, and got `STREAM_EXPIRED`. The client ran the
transaction again, which left two rows.

**Cause.** `abort` took every `BAD_REQUEST` for a fault of the request itself, which no earlier send could have passed. But a cut body, a damaged header and a
tenant that was replaced have that code too.

**Fix.** Every refusal of a keyed request leaves its earlier sends in doubt, unless the body itself shows that no worker could run it: it is over 32 MiB,
or it came whole and isn't Hrana. A first version lacked the second case, and the stock clients' tests through the proxy, which gives every request a key, caught that.

**Test.** `TestAKeyedCommitWhoseBodyBreaksOffMayHaveCommitted` and `TestEveryRefusalInsideATransactionComesInBand` in `worker/front/httpapi`.
