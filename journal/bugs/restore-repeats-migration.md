# After a restore, a migration that the content had ran again

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant deleted a row of its list. Restored or forked to a later commit, it was held as if before that migration, and the release turned 500 into 50,000.

**Cause.** The count had no history, so a restore threw it away and trusted the list.

**Fix.** A restore, a fork and an undelete take the count that held at that txid. Where that isn't known, a release needs `--has`. See [the count of migrations](../levels.md).

**Tests.** `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle`, `TestWhatATenantDoesNext`.
