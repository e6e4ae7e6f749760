# Flyway's and golang-migrate's tables were misread

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A migration that Flyway had undone was skipped. One that golang-migrate had left dirty ran again. A file with a low number, merged late, never ran.

**Cause.** Only Flyway's first row of a version was read. Dirty was taken for not applied. Every number below golang-migrate's counted, whenever it was added.

**Fix.** Flyway's last row of each version counts. An unfinished row of any tool holds the tenant. golang-migrate's number speaks only for the steps up to the one that it names, and any other lower number holds. See [the count of migrations](../levels.md).

**Tests.** `TestWhatAnotherToolAppliedCountsAsTaken`, which had expected half-applied steps to run.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
