# Many `Transact` calls on one tenant starved the client's own open transaction

Status: fixed
Area: clients
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** With 2,000 calls at once, an UPDATE that had the write turn took up to 7 s. In one run only 51 calls succeeded.

**Cause.** Waiting BEGINs held all of the client's places and connections, and the transaction that they waited for needed one.

**Fix.** A request whose baton is in a transaction skips the throttle, and has connections that `MaxConns` doesn't bound. A second bounded pool was rejected,
since deferred transactions that wait for the turn would fill it. That [passed the bound](transactions-pass-max-conns.md), which holds again.

**Test.** `TestAnOpenTransactionNeverWaitsBehindCallsThatWaitForIt` in `client`.
