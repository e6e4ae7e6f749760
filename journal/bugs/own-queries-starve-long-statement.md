# On a busy worker, a tenant's own short queries keep its long statement from ever running

Status: fixed
Area: overload
Severity: outage

Found by an independent tester (a model), trying [the fix for equal shares](cpu-shares-are-unequal.md). It needs no fault. Nothing is lost. Release 0.2.0 doesn't have it.

**Promise** Every request within the limits gets its turn, and "a report ends no later than one that is a second longer would with an equal share for each tenant" (docs/internals/admission.md).

**Steps**

1. On a worker with two cores, have six tenants each run reports of 1.5 s, one after another.
2. Have three clients of a seventh send queries of 5 ms, one after another.
3. Send that tenant a statement of 1 s.

It ends only once the load does: after 44 s in a load of 42 s, and after 75 s in one of 72 s. In that run it was an `INSERT`, so it held the write turn, and each other write of the tenant got 429 after 9 s.

**Control** Without step 2 it takes 1 s. On release 0.2.0, with step 2, it takes 11 s.

**Cause** By the code. `charge` (internal/worker/admit/schedule.go) adds a tenant's time at every level to its account, and nothing holds back the first level. So short queries that take more than an equal share
keep the account at `maxLead`, and `firstDue` always prefers another tenant's job. Waiting earns a job nothing.

**A right result** A tenant's share is divided between its levels, or a job of the last level runs after a bounded wait.

**Fix** A tenant's next allotment at the last level is due once an equal share has gained a second since its last began, whatever its short queries have taken. Such a tenant can so get more than an equal share, as it could in 0.2.0.

**Wrong guess** Not to count the first level at all. A flood of middling tasks then got more than its share.

**Test** `TestATenantsShortTasksDoNotStarveItsLongOne`.
