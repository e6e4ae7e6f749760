# A rollback advised undoing a migration that a cold tenant with no trail had never run

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** After an old copy of storage, `roll-back` said to undo a new migration with SQL. Following that turned 7 dollars into 0 cents.

**Cause.** It went by the count in the head, and only [the list](tenant-without-trail-skips-migration.md) shows that this is of other steps.

**Fix.** It reads the list of a cold tenant that has no trail, and counts the step. At first it did so only for a step that would have left a trail, which missed those that were added below level 3, or amended since. A tenant whose list can't be read is named, and the others are rolled back.

**Test.** `TestARollbackReadsAColdTenantWhoseCountIsOlderThanTheStep`.
