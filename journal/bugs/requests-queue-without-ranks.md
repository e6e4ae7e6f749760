# Requests queue without their ranks

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model), by reading, and shown in tests. The benchmarks send one request for each cold tenant, and so missed these.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Open tenants waited 318 ms while 500 cold ones each sent three requests | Only a cold tenant's first request stayed out of the open tenants' gate | The others rank as wakes there, unless the worker is overloaded | `TestSleepingTenantsThatEachSendSeveralRequestsHoldUpNobody` |
| On a strained worker, a failover's request got 429 after 5 s behind wakes | All requests had the rank of open tenants | Each has its own | `TestAFailoversRequestsPassThoseOfSleepingTenants` |
| A client waited as background work if a sweep had asked for its tenant first | It followed the sweep's request | Clients take a turn of their own | `TestAClientDoesNotWaitAsTheSweepThatCameFirstDoes` |
| An open tenant got 429 as a wake, at a worker that didn't know it | Its head was read only once, and that had failed | It is read again | `TestAnOpenTenantLeavesTheWakesThoughTheFirstLookFails` |

At first those other requests took the gate for held ones. That is wider, and sheds later, so a flood's start filled links of 1 Mbit/s. `TestOverloadKeepsTheBooksAndTheWriters` failed with a wait of 10.2 s.

The clients' line for requests with no route has no ranks. With them, heavy tenants' failovers passed light tenants' first requests, and up to 14 of 100 were refused.

A worker still takes a failover for a wake if it has never answered that tenant, as when the proxy turns to it from a dead writer. While the worker is calm, that tenant's first request passes uncounted.
