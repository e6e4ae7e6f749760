# A restore to a time after a migration held the tenants that had slept through it

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model). Release 0.4.0 has it too.

**How it showed.** `tenant restore --all` went to a time after `migrate add`. Every tenant that had been cold since before the migration was held, and refused writes until `release-all`.

**Cause.** A restore held any content that lacked a released migration, even if it undid none.

**Fix.** A step notes when it got its present SQL, pause and audience. A restore by time leaves a tenant unheld if it undoes no migration, and all that the tenant lacks had those terms by then. That waits for level 3.

**What stays, on purpose.** A tenant that has woken and migrated since that time is still held, as may be one that migrates just as the restore wakes it. The restore then undoes the migration, and that is how the manual has an operator get away from a bad one.

**Test.** `TestARestoreToAfterAMigrationHoldsNoTenantThatSleptThroughIt`.
