# A rollback left restored tenants, and those whose writer died at the migration's commit

Status: fixed
Area: migrations
Severity: wrong

**Found by** the developers (models), who had documented it.

**How it showed.** `roll-back` said that the migration's commit wasn't known, and left the tenant with it.

**Cause.** The txid was logged in a second record, which a crash could lose, and a restore cleared all the txids.

**Fix.** The count commits with the migration, and its history follows a restore back to the source. A tenant that was born with the migration, as a fork or an import, is still named and left. No fix is possible there: it has no earlier commit, and its source's would be another tenant's books. See [the count of migrations](../levels.md).

**Tests.** `TestAMigrationOrARestoreIsOneRecordWithItsCount`, `TestARollbackKnowsWhoHasAMigration`, `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle`.
