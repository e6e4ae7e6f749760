# The upgrade from 0.3.0 leaves an index with `COLLATE decimal` out of order

Status: fixed
Area: sql
Severity: wrong

**Found** by an independent tester (a model).

With zeros spelled `0E-8`, lookups missed amounts below 1.

**Cause** SQLite 3.55.0 sorts those otherwise, and the list of indexes that could differ had no collations.

**Fix** A [mend](../dialects.md) checks all indexes but those that are provably steady.

**Test** `TestEveryKindOfIndexThatIsWrongIsMended`.
