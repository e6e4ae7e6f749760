# A dbmate migration with a dash after its number ran again after an import

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** `20260106090000-cents.sql` was listed in `schema_migrations`, and still turned 500 into 50,000.

**Cause.** The version was taken to be all before the first underscore.

**Fix.** It is the leading number, as for dbmate. A row that still matches nothing holds the tenant. See [the count of migrations](../levels.md).

**Tests.** `TestWhatAnotherToolAppliedCountsAsTaken`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
