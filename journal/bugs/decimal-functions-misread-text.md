# The decimal functions computed with text that is no number

Status: fixed
Area: sql
Severity: wrong

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** `decimal_sum` read `'1,5'` as 15, `'n/a'` as 0, and `'(12.00)'` as 12.

**Cause.** SQLite's extension skips every character that it doesn't expect.

**Fix.** Each function first checks its texts, and fails with the one that is wrong. So does a check, an index or a generated column for a row that is being written. SQLite's reading stays where a stored row needs it: in what the schema computes from that row, in the triggers of a `DELETE`, and in imports and repairs. So no index changes, and no level is needed.

A collation has no way to fail, and changing its order would break its indexes, so `COLLATE decimal` still sorts `'1,5'` as 15.

**Test.** `TestTheDecimalFunctionsRefuseWhatIsNoNumber` and `TestARowWithAMalformedDecimalCanBeReadMendedAndDeleted`.
