# An import doesn't rebuild an index that reads text as a number

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model).

A small file with an index on `number REAL AS (text)` was refused. In a large one, lookups missed 10 of 30,000 rows.

**Cause** The list of indexes that could differ overlooked conversions with no function.

**Fix** A [mend](../dialects.md) checks all indexes but those that are provably steady.

**Test** `TestWhichIndexesAreFragile`.
