# Files that Drizzle has applied run again after a formatter has touched them all, unless the first is named `0000_`

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model), from another's lead.

**Promise** A tenant is held for "a row that matches no migration, as that of a file that was edited after Drizzle had applied it". If no row matches, that holds when the next migration "looks like that tool's own file".

**Steps** Drizzle has applied two files with timestamps for names: one has `CREATE TABLE IF NOT EXISTS`, and one multiplies amounts by 100. Since then each has gained a newline at its end, as editors and commit hooks add.
Import the database, and add the folder. It has Drizzle's `meta/_journal.json`, and the first file has its `--> statement-breakpoint`.

Both run again, nobody is held, and 500 cents become 50,000. So it goes if the cluster's migrations begin with one later file that was edited. A first file that fails on existing tables stops it.

**Control** Named `0000_step` and `0001_step`, they hold the tenant, and the amount stays.

**Cause** In internal/worker/tenant/migrate/tools.go, a step looks like Drizzle's only if its name starts with `0000_`. Prisma's, sqlx's and diesel's do with any timestamp.

**A right result** The tenant is held.

**Fix** A step looks like Drizzle's if it has four digits or a time for a name, or its `--> statement-breakpoint`. That alone would have held every fleet that adds only its new files, since no row matches those either.
But each row has the time when its file was made, so a row that is older than the time in the first migration's name is from before it.

**Cost** A tenant with a table of Drizzle's is now held if the cluster's first migration looks so, and neither its number nor its time puts the rows before it.

**Test** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
