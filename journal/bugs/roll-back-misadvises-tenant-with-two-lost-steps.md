# A rollback advised undoing a migration that a tenant had never run

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** An old copy of storage had lost two migrations, and a new one was added. `migrate tenants` listed a tenant as having that, and `roll-back` said to undo it with SQL.

**Cause.** The [fix for tenants astray](astray-tenant-counts-as-migrated.md) passed over one that still counts more steps than the plan has.

**Fix.** It is listed as `astray` too, unless its timeline shows the commit.

**Test.** `TestATenantWithMoreStepsThanThePlanIsNoTakerOfANewOne`.
