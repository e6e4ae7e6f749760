# One tenant's flood could take all of an overloaded worker, by claiming the write turn

Status: fixed
Area: overload
Severity: outage

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** In a test of the gate, one tenant sent five times what the worker could serve, each request with a baton that looked like that of a write transaction. All 500 requests of other tenants were shed, after up to 5 s. An old or invented baton would do.

**Cause.** The holder of a write turn goes first at the gate, whatever its tenant has lately had. The gate knows it only by the baton's first bytes, and took any number of requests for the holder.

**Fix.** A tenant has one turn, whose holder sends one request at a time. So only one of its requests goes first, until that is answered. The others rank as any request inside a transaction does.
Limiting only those that wait was rejected on paper, since a flood would fill that one place again as soon as it was free.

**Test.** `TestAFloodThatClaimsTheWriteTurnStarvesNoOtherTenant` in `admit`.
