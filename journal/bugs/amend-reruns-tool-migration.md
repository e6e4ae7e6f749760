# An amendment made tenants run a migration that their tool had applied

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** After a harmless `amend`, a cold import from Drizzle ran `amount * 100` again.

**Cause.** The tool's table was compared with the hash and the marks of the present SQL only.

**Fix.** A step keeps those of every version that an amendment replaced. For one that was amended by an earlier release they are gone, and the unmatched row holds the tenant, unless the tool is goose or dbmate and no step has its mark any more. See [the count of migrations](../levels.md).

**Tests.** `TestAToolsVersionOfAnAmendedStepCounts`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
