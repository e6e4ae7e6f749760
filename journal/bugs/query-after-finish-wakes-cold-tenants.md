# A query woke cold tenants after an upgrade

Status: fixed
Area: sql
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** After `upgrade finish`, the first query across tenants woke each cold one that had an index on an expression.

**Cause.** Such an index may be wrong until the tenant's writer has run a [mend](../dialects.md). At first we only said so in the manual.

**Fix.** The query runs on the stored pages without those indexes, as an open tenant's SQL does during a long mend.
At first it still woke a tenant if the statement couldn't do without one, or failed without them, so a full-text search woke sound tenants. Now a mend that may change nothing runs on those pages, and if it passes, the statement gets the indexes.
[A tenant that the mend must change is still woken](query-wakes-tenant-that-needs-mend.md).

**Cost.** Until the tenant next wakes, each such query may scan a table, or check the tenant's indexes for up to 2 s.

**Tests.** `TestAQueryWakesATenantWithStaleIndexesOnlyIfItMust` and `TestContentIsNotServedUnrepairedIfARepairWouldReadItOtherwise`.
