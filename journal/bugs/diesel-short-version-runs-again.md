# A migration that diesel has applied runs again, if its version is no timestamp

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**The promise.** "What the tool that wrote the files has applied counts as taken … That holds for all the tools named above".

**Steps.** Diesel takes whatever comes before a folder's first underscore as its version. That is from its source: diesel itself wasn't run.

1. Import a file with an amount of 500, whose `__diesel_schema_migrations` lists `0001` and `0002`.
2. Add the folder with `0001_entries/up.sql`, which has `CREATE TABLE IF NOT EXISTS`, and `0002_cents/up.sql`, which multiplies by 100.

The amount is 50,000, and nothing is held.

**Control.** With versions of 14 digits, it stays 500.

**Cause.** internal/worker/tenant/migrate/tools.go reads only rows with `length(version) >= 14`, since a short number could be an unrelated file's. But such a row doesn't hold the tenant either, and the manual names no such limit.

**Fix.** Every row is read. A short version that matches a migration holds the tenant. It doesn't count as taken, since diesel lists no name, and a fleet that starts again from `0001` would then skip its own files.

**Cost.** Such tenants need `release --has`.

**Test.** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
