# An early row of Drizzle's still skips a new migration, if the files are named by timestamps

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model), who was trying to break [the fix for numbered files](drizzle-early-row-skips-migration.md).

**Promise** Every tenant takes each migration once. A tenant is held if Drizzle's table has a migration's "hash in a row from before the cluster's first migration".

**Steps** Drizzle has applied three files: one creates `entries`, one adds the column `memo`, and one drops it. Import that database.
Add `20250103120000_step`, the third file, and `20250104120000_step`, a new one that adds `memo` again in the same words. Drizzle names files so with `prefix: "timestamp"`, and its newer folders too.

`migrate add` exits 0, the status counts both as applied, nobody is held, and `SELECT memo` gets "no such column". Two runs of two.

**Control** With the names `0002_step` and `0003_step` the tenant is held. 0.2.0 and 677cc5f have the bug too.

**Cause** `readHashes` in internal/worker/tenant/migrate/evidence.go finds the plan's first row from a name's four digits. Any other name gives -1, so all rows are paired, in any order.
By reading, numbered files are open to it too if two early ones share a number, as after a merge.

**A right result** A step whose row comes before an earlier step's row is only suspected, whatever its name.

**Fix** So it is. And if no number says where the plan begins, its rows count only if they begin the table or reach its end. Otherwise they hold the tenant.

**Test** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
