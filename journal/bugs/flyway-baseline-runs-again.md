# A migration that Flyway's baseline covers runs, if its version ends in zeros

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**The promise.** What another tool has applied counts as taken, and a row that matches no migration holds the tenant.

**Steps.** Flyway's default baseline is version `1`, and to Flyway that equals `1.0` and `1.0.0`. That is from its source: Flyway itself wasn't run.

1. Import a file with rows in `entries`, whose `flyway_schema_history` has only the `BASELINE` row of version `1`.
2. Add `V1.0.0__init.sql`, which drops that table if it exists, and creates it.

It runs, and the table is empty.

**Control.** Named `V1__init.sql`, it holds the tenant, and the rows stay.

**Cause.** `Plan.precedes` in internal/worker/tenant/migrate/evidence.go compares the lists of numbers without dropping their last zeros, so `1` counts as before `1.0.0`.

**Fix.** A version's last zeros don't count. Rows of version 0 were ignored too, so `V0__init.sql` ran again: now only Flyway's note that it made the schema is.

**Test.** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
