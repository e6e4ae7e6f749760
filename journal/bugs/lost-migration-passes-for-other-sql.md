# A tenant passed for having a migration, though it had taken other SQL of that name

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading, and shown on real processes.

**How it showed.** A tenant took `2_cents`, which multiplied by 1,000. An old copy of storage lost that migration, and it was added again with the right factor, 100. The tenant counted as having it, and took writes in cents beside its 7,000.

**Cause.** A tenant's [trail](old-copy-runs-migration-twice.md) has only names, and its marks only the versions of amended SQL.

**Fix.** From level 4 a step keeps a digest of the SQL with which it was added, and a tenant keeps the sum of those of its steps. If the names fit the plan and the sum doesn't, the tenant is `outdated`, so `roll-back` and `release --has` work as for any bad version. [The decision](../declared-migrations.md#why-there-is-no-new-record) compares that with a record of every step.

**Cost.** Up to 5 bytes for each of a timeline's 128 entries. A step that was lost after an amendment must come back with its first SQL, and be amended again, or its takers are held. So are those of a step from before level 4 that is lost and comes back afterwards.

**What it can't see.** A step that is added again at level 3 has no digest. An export from before the name came back was believed too, which is [fixed](file-passes-for-other-sql.md).

**Tests.** `TestALostStepThatComesBackWithOtherSQLHoldsItsTakers`, `TestDigestsHoldNoUpgradedTenantAndOutlastAmendments` and `TestAMigrationThatStorageLostDoesNotPassForOtherSQLOfItsName`.
