# After an upgrade, a tenant with a large index on an expression refuses all SQL

Status: fixed
Area: sql
Severity: outage

**Found** by an independent tester (a model).

With an index larger than one transaction may be, every request repeated the rebuild and got 409.

**Cause** All indexes that could differ were rebuilt in one commit, whether or not they were wrong.

**Fix** A [mend](../dialects.md) checks first, and rebuilds each wrong index by itself. One that is still too large is dropped and named, and its table refuses inserts and updates with advice. The check reads the table once.

**Test** `TestAnIndexTooLargeForOneCommitLocksNobodyOut` and `TestAConstraintThatNoLongerFitsLeavesItsTenantToBeRepaired`.
