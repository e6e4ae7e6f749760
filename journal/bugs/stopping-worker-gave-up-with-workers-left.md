# A stopping worker could refuse a request while other workers were serving

Status: fixed
Area: cluster
Severity: refusal

**Found** by an independent tester (a model), by reading the code, before any release had it. It was shown in the router's tests, and not on a running cluster.

**Cause** To make a full stop quick, a stopping worker gave up on a request once its tenant's three homes were out of reach. In a roll by zone, all three may be in the zone that stops, until the view says so.
A worker that is out for being slow is no home either, although it takes tenants when no other can. The refusal was truthful, since it still said when the outcome was unknown.

**Fix** It gives up only if no worker that takes tenants is within reach, slow ones included.

**Test** `TestAStoppingWorkerHoldsARequestForWorkersThatAreNoHomes` in `internal/worker/front/router/routing`.
