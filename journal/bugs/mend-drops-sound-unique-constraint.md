# A mend drops a sound UNIQUE constraint

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), before the [mend](../dialects.md) was released.

A table had a virtual column that failed on one old row. After an upgrade its large `UNIQUE` constraint on another column was gone.

**Cause** If SQLite's check failed, the mend rebuilt all of the table's indexes, and dropped those that were too large.

**Fix** An error proves nothing. The mend then compares each index's values with the table's, and rebuilds only one that differs. [Some gaps were closed later](mend-leaves-doubtful-index-wrong.md), and a key that is rightly dropped [still fails its foreign keys](dropped-parent-key-blocks-deletions.md).

**Test** `TestAFailingColumnNeitherCondemnsNorHidesAnIndex`. It first passed without the fix, since SQLite's check doesn't compute a virtual column that has no type.
