# Open tenants are refused as if they were cold

Status: fixed
Area: overload
Severity: refusal

**Found** by an independent tester (a model), who read the code for ways to [one run's 1,726 refusals](../storms.md#why-the-p99-still-triples), and showed each in a test. We don't know which of them that run met.

A worker that had no route for a tenant let it wait as a cold one, and then refused it with 429. Nothing was applied.

| When | Cause | Fix |
|---|---|---|
| The worker was taking the tenant over during a storm | A replica that is fenced, or was read from disk, gives no route. So the tenant joined the wakes, and the read of its head queued behind theirs | Any replica makes it a failover |
| A store had missed the tenant's wake | The only read was a glance, which believes one store that has the tenant asleep | A read of a quorum follows |
| The tenant had once gone to sleep at that worker, and the request had under 3 s left | Its head was read only after 2.5 s | That read comes after a third of the request's time |
| The worker's memory was full | The request waited for a place with no read at all, although it only needed the writer's address | That wait has the same reads |

A worker that has no replica still depends on those reads. If the stores answer none in time, it can't tell an open tenant from a cold one.

**Tests** `TestATenantThatIsBeingTakenOverIsNoWake` and `TestNoOpenTenantIsRefusedAsAColdOne`.
