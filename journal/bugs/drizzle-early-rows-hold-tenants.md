# Drizzle's rows from before the first migration hold every tenant, if the files are named by timestamps

Status: fixed
Area: migrations
Severity: outage

Found by an independent tester (a model), from another's lead.

**Promise** A row that matches no migration holds a tenant, but "rows from before the cluster's first migration don't count as such".

**Steps** Drizzle has applied two files. Import that database. Add the second, `20250101120000_step`, and then a new one, `20250102120000_step`, which adds the column `memo`.

`add` exits 0. The tenant is held as `unclear` for the first file's row, and `SELECT memo` gets "no such column". Every tenant with that history is. Three runs of three.

**Control** Named `0001_step` and `0002_step`, it takes the migration.

**Cause** `readHashes` in internal/worker/tenant/migrate/evidence.go finds where the plan begins among the rows, and counts the step as taken. But it keeps the stray that `pair` found among the rows before that place.

**A right result** Rows before the first that counts are no strays, or the manual says that such a fleet must add its whole folder.

**Fix** They are no strays. If the first migration was itself edited and a later one matches, the gap still holds the tenant. It costs nothing.

**Test** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
