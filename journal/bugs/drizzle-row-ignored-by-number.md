# A file that Drizzle had applied ran again, because of the first migration's number

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), who was trying to break [the count of migrations](../levels.md). No release had it. It took a gap in the files' numbers, or an index of one's own named `0007_`.

**Cause** Drizzle's table was ignored if the plan seemed to begin where that ends, so that a new file with an old one's text would run.

**Fix** Those two can't be told apart, so a step whose hash is there holds the tenant. A case of `TestWhatAnotherToolAppliedCountsAsTaken` expected it to run. The tester judged that wrong, and it now expects the hold, beside one with new text that runs.

**Test** `TestRowsFromBeforeThePlanHoldNobodyAndAKnownHashNeverRunsAgain`.

Since 0.6.0 [no tool's table counts](../declared-migrations.md), which ends the whole kind. The tests of that reading gave way to `TestAToolsTableSuggestsOnlyWhatItPlainlyShows` and `TestAToolsTableCountsOnlyOnceAnOperatorHasSaidSo`.
