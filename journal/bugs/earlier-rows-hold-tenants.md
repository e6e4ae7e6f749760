# Rows from before the cluster's first migration held tenants

Status: fixed
Area: migrations
Severity: outage

**Found** by an independent tester (a model), who was trying to break [the count of migrations](../levels.md). No release had it. Flyway's `V1.1` didn't count as before `V1.3`.

**Cause** Only a version's first number was compared, and no row of `libsql_migrations` counted as early.

**Fix** Whole versions are compared, for that table too.

**Test** `TestRowsFromBeforeThePlanHoldNobodyAndAKnownHashNeverRunsAgain`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
