# A new migration is skipped if Drizzle applied the same text before the cluster's first migration

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), who was trying to break [the earlier fix](drizzle-new-migration-skipped.md).

**The promise.** Every tenant takes each migration once. "Rows from before the cluster's first migration don't matter."

**Steps.**

1. Import a file to which Drizzle has applied `0000` (a table), `0001` (add `memo`) and `0002` (drop `memo`).
2. Run `paddock migrate add` with the files `0002` and `0003`, which is new, and adds `memo` with the text of `0001`.

The status counts `0003` as applied, and nothing is held. `SELECT memo` gets "no such column".

**Control.** With a line end after `0003`'s text, it runs.

**Cause.** `Plan.pair` in internal/worker/tenant/migrate/evidence.go gives a step any free row of its hash, even one that `early` says is from before the plan. `readHashes` turns that into a doubt only if
the plan begins at or after the table's end.

**Fix.** Only rows from the plan's first number on count. An earlier row with a step's hash holds the tenant: running the step would be wrong if the files' numbers have a gap.

**Test.** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
