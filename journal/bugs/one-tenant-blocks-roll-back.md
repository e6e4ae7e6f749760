# One tenant's own SQL stopped a rollback for the whole cluster

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** After one tenant had renamed a column of its list, `tenants` and `roll-back` failed with "no such column", and named nobody.

**Cause.** A writer read the list, in the write turn, before it told its count.

**Fix.** It tells the count, and reads no table. If a writer can't be asked, the error names the tenant.

**Tests.** `TestARollbackKnowsWhoHasAMigration`.
