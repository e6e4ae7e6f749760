# A query woke cold tenants after an upgrade

Status: fixed
Area: sql
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** After `upgrade finish`, the first query across tenants woke each cold one that had an index on an expression.

**Cause.** Such an index may be wrong until the tenant's writer has run a [mend](../dialects.md). At first we only said so in the manual.

**Fix.** The query runs on the stored pages without those indexes, as an open tenant's SQL does during a long mend. It still needs the writer in three cases: the statement can't do without one of them,
it fails without them, or the mend would change how a value reads. Like a migration that is due, those need a commit before the answer.

**Cost.** Until the tenant next wakes, each such query may scan a table.

**Tests.** `TestAQueryWakesATenantWithStaleIndexesOnlyIfItMust` and `TestContentIsNotServedUnmendedIfAMendWouldReadItOtherwise`.
