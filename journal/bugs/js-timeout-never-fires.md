# On Node 20, `sendTimeoutMs` never fired once garbage had been collected

Status: fixed
Area: clients
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** A load balancer swallowed a request, and passed its health checks. The request hung for good.

**Cause.** That version holds an `AbortSignal.timeout` only weakly inside `AbortSignal.any`, and collects it with its timer.

**Fix.** The timer that already watches each send also ends it, up to 250 ms late.

**Test.** "gives up a send that stands still, though garbage is collected meanwhile" in `clients/js/test/fetch.test.ts`.
