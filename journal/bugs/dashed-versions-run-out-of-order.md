# A migration named as newer diesel names them runs after all that are named as older diesel does

Status: fixed
Area: migrations
Severity: loss

Found by an independent tester (a model).

**Promise** Every tenant takes the migrations in order, and diesel's folders are among those that `add` takes. A folder whose order is unclear adds nothing.

**Steps** Newer releases of diesel put a counter behind the time, as in `2025-10-02-090000-0000_cents`, and older ones don't. A team that uses both, or names one by hand, has both kinds. That is from public repositories: diesel itself wasn't run.

1. Add a folder with `2025-10-01-090000_fees`, `2025-10-02-090000-0000_cents`, which multiplies the fees by 100, and `2025-10-03-090000_late_fee`, which inserts one of 700 cents.
2. Create a tenant.

`add` exits 0, and the late fee is 70,000: the second folder ran last. An imported tenant to which diesel has applied the first two is held instead. Three runs of three.

**Control** Without `-0000` the fee is 700.

**Cause** `version` in internal/base/migrationfile/layout.go drops the dashes and compares the rest as one number, so more digits mean later. By reading, `2025-10-02-2_x`, for a day's second file, comes after `2026-01-01_y` too,
and `number` in internal/worker/tenant/migrate/tools.go errs alike when it decides which rows are from before the first migration.

**A right result** The parts of a dashed version are compared in turn, or the folder is refused.

**Fix** There were two comparisons of versions, one for folders and one for tables, and now there is one: `CompareVersions`. Two dashed versions go by their date and then their other parts in turn.
A dashed one and a plain one, such as a row of diesel's, go by their digits as text, as diesel has it. So `V1` and `V1.0` in one folder now have the same number, as for Flyway. It costs nothing.

**Tests** `TestAFolderAndItsGlobGiveWhatTheToolWouldRun` and `TestWhatAnotherToolAppliedCountsAsTaken`.

**More of the kind**, from the same tester's try of the fix, and in the same tests: a time with dashes sorted before one without, and Prisma's `20240102_b` before `20240101000001_a`. Folders' dates now compare as text.
Flyway's files with no description, as `V2.sql`, weren't known for its own, so a baseline didn't stop them from running again.
A first fix joined only times with seconds, so that `11-30` came before `10-15-00`, as a further tester found. Any two dates with times now compare as text.
That in turn put `9-30-00` after `10-15-00`, so a lone digit is now padded.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
