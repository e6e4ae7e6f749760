# A migration that Flyway has applied runs again, if its file is in a subfolder named after a version

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**The promise.** "What the tool that wrote the files has applied counts as taken", and a row that matches no migration holds the tenant.

**Steps.** Flyway scans subfolders, and its column `script` has the path below its location, as in `1.0/V1.0.2__cents.sql`. That is from its source: Flyway itself wasn't run.

1. Import a file with an amount of 500, whose `flyway_schema_history` lists `1.0/V1.0.1__entries.sql` and `1.0/V1.0.2__cents.sql`.
2. Run `paddock migrate add migrations/1.0`. The first file has `CREATE TABLE IF NOT EXISTS`, and the second multiplies by 100.

The amount is 50,000, and nothing is held.

**Control.** With no `1.0/` in the rows, it stays 500.

**Cause.** internal/worker/tenant/migrate/tools.go matches the whole of `script` with the file's name, so no row matches. `Plan.precedes` in evidence.go then takes the folder's `1.0` for the row's
version. That is below 1.0.1, so the rows count as from before the first migration, and hold nobody. Any folders will do whose numbers are all below the first migration's, such as `v1/` or `2026/`.

**Fix.** A row's folder is dropped, with either kind of slash.

**Test.** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
