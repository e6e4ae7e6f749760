# A proxy that knew a deleted tenant loses the transactions of its namesake

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model).

**The promise.** "Any request can go to any proxy, within a transaction too."

**How it showed.** Two proxies serve a client that has the admin token. The second has served the tenant `books`, which is then deleted and created again. A transaction begins through the first, and sends its INSERT through the second. It gets `STREAM_EXPIRED`, for `TENANT_NOT_FOUND`. So does every such transaction, until the second proxy serves a request outside one. 3 runs of 3. If it never knew the earlier tenant, they commit.

**Cause.** The proxy adds the lease that it remembers to the name. It learns that this is out of date from a 404 (`sendToOneTenant`, internal/clients/delivery/namesake.go). But inside a transaction the worker turns that refusal into a 200.

**What would be right.** The statement runs. A baton already names one tenant id, so a request that has one needs no lease.

**Of the same kind.** By reading: an undelete, or a fork onto a deleted name, and a named token with the SQL scope.

**Fix.** A request inside a transaction names no lease.

**Test.** `TestARequestInATransactionNamesNoLease`.
