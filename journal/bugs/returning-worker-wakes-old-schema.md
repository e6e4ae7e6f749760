# A worker that had just regained storage woke tenants with the old schema

Status: fixed
Area: migrations
Severity: wrong

**Found by** developers (models), who knew of it from [the design of migrations](../migrations.md).

**How it showed.** A worker was cut off throughout `migrate add`, which succeeded once it had no open tenant. For up to 10 s after it reached storage again, cold tenants that it woke had the old schema.

**Cause.** A tenure began with whatever plan its worker had last read, however long ago.

**Fix.** A tenure runs no SQL until its worker has begun a successful read of the cluster record, at most 9 s before [the tenure began](moved-tenant-needs-a-plan.md). `add` waits 10 s for a silent worker, and fails if that has an open tenant,
so each tenant is either found open or opened with the new plan. Workers read the record every 5 to 10 s anyway, and tenants that wake together share one read.

The record is in the first group of stores, whose outage must not stop the other groups' tenants. So if it can't be read within a second, a worker that has heard from the coordinators in those 9 s
takes their word that no later record was announced. That word is wrong only if the worker that stored the migration couldn't reach them.

**Cost.** A few wakes wait for one more read. While the first group is down they wait up to a second, and if the coordinators are down too, no tenant wakes.

**Tests.** `TestATenantWakesOnlyWithARecentPlan`, `TestCatchingUpNeedsARecentReadOrTheCoordinatorsWord`.
