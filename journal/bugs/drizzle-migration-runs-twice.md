# A migration that Drizzle had applied ran again after an import

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** With a BOM, mixed line ends or a later comment in the file, 500 became 50,000.

**Cause.** Drizzle lists the hash of a file's bytes. A row that matched no migration was ignored.

**Fix.** Such a row now holds the tenant, and the status names it. A hash is also tried with a BOM. Going by the times in Drizzle's journal would spare the hold, but only the command sees that journal, and earlier plans lack it. See [the count of migrations](../levels.md).

**Tests.** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
