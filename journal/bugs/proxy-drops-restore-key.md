# The proxy dropped a restore's key, so a resend restored again

Status: fixed
Area: clients
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** `paddock tenant restore --log` was interrupted, and run again through a proxy. It restored some tenants a second time, which undid what they had committed since.

**Cause.** The proxy took `Idempotency-Key` off every call but SQL, because Go's HTTP client resends a request that has one. Restores got keys later.

**Fix.** It passes the key on, under a name in lower case, which that client doesn't look for.

**Test.** `TestOtherCallsKeepTheirKeysAndAreStillNotRepeated`.
