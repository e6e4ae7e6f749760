# A file passed for having a migration, though it had taken other SQL of that name

Status: fixed
Area: migrations
Severity: loss

**Found by** the developer (a model) who fixed [the same for tenants](lost-migration-passes-for-other-sql.md). An independent tester (a model) showed it.

**How it showed.** A tenant took `2_cents`, which multiplied by 1,000, and was exported. An old copy of storage lost that migration, and it came back with the factor 100. The tenant was held, but an import of its file took writes in cents beside its 7,000. So it was with a file from another cluster that had other SQL under the name.

**Cause.** A file's list had only names, and the versions of amended SQL.

| Rule | Trouble |
|---|---|
| Compare a row's time with when its migration was added | It holds every file from another cluster |
| Give the file the tenant's sum of digests | A new cluster has digests for migrations that had none, and its folder has the amended SQL. A sum would hold all those files |
| **Give it a row with each migration's digest** | Chosen. The row begins as a version's does, so 0.5.0 ignores it |

**Fix.** An import is `outdated` if such a row, and the file's versions, match neither the migration's first SQL nor its present one.

A reviewer (a model) showed that a file which took a correction still passed in a group that had only the first, bad SQL. So if the earlier SQL wasn't kept, the file also has such a row for the present version.

Two more files passed in such a group, as a developer (a model) showed:

- One took a correction that `amend --keep` had since replaced. The plan has forgotten that version, so the file's second row now has the rollback's tag, which matches no SQL.
- One went to a group that had amended the bad SQL otherwise, with `--keep`. That group left the judgement to version tags, which reject nothing without a rollback. Now the rows judge there too.

**Cost.** An export has one more row for each migration from level 4. A file that took SQL which `amend --keep` has replaced needs `--has` in a cluster that never had that SQL. If the migration had been rolled back before, it may need it even in one that had.

**What it can't see.** A migration from before level 4 has no digest, on either side, so its name is believed.
If every amendment in both groups had `--keep`, a file passes wherever the migration began with the same SQL, whichever version it took. That is what `--keep` declares: each version is as right as the one before.

**Tests.** `TestAFileThatTookOtherSQLUnderAStepsNameIsHeld` and `TestAMigrationThatStorageLostDoesNotPassForOtherSQLOfItsName`.
`TestContentPassesOnlyForSQLThatWasDeclaredAsRightAsItsOwn` takes a file through random groups, against a model of what `--keep` declares. It finds nothing in 20,000 cases, and finds a fault within 500 without the fix for the last two files.
`TestEveryCopyOfACorrectedTenantIsHeldOnlyWhereItsCorrectionIsLacking` follows such files through templates, forks, restores, a failover and backups.
