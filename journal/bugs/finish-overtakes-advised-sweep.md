# Finishing an upgrade stopped the writes of tenants with a table like a list

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** Cold tenants with `invoice_changelog` had yet to take a first migration that 0.4.0 had added. After `upgrade finish` they were held as `unclear`. The changelog advised a sweep, but not to wait for it.

**Cause.** Writers began to doubt such tables at level 3, whatever the migration was.

**Fix.** A migration from before that level holds them only if [it could run twice](../first-migrations.md). Then the hold is meant, and `add --has none` ends it for all of them.

**Tests.** `TestARisingLevelHoldsNoTenantBeforeAStepThatCannotRepeat`.

Since 0.6.0 nothing judges whether SQL could run twice, so that test is gone, and such a tenant is held again. The upgrade's step is to sweep each group, and to wait until no tenant is pending.
