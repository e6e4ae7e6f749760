# A new migration was skipped if Drizzle had once applied the same text

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A column was added, dropped and added again. The imported tenant listed the third migration, and lacked the column.

**Cause.** One row of Drizzle's could stand for any number of steps.

**Fix.** Rows and steps are paired one to one, in order. See [the count of migrations](../levels.md).

**Tests.** `TestARowOfAToolStandsForOneStep`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
