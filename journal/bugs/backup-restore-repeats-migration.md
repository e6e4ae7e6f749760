# A tenant that was restored from a backup took a migration twice

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant had deleted a row of `libsql_migrations`. Its copy from `backup restore` had 50,000 for 500. Held content went on to run the migration that it was held before.

**Cause.** The command made a plain import of the pages, and passed on neither the count nor the hold.

**Fix.** The copy's list is rewritten from the head's count and the snapshot's own migrations, as for any export. It goes by names, so it is right in another cluster too. Held or past content is imported with `hold=true`. See [the count of migrations](../levels.md).

**Tests.** `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle`, `TestEveryReleaseKeepsItsLevelsAndHolds`.
