# A statement that failed inside a transaction kept its earlier rows

Status: fixed
Area: sql
Severity: loss

**Found** by an independent tester (a model), with an `UPDATE` that broke a `STRICT` type, and an `INSERT` from bad JSON. The `COMMIT` saved half of each.

**Cause** SQLite 3.54.1 kept no statement journal for these.

**Fix** [The move to 3.55.0](../sqlite-build.md#the-move-to-3550).

**Test** `TestFailedStatementKeepsNoRow`.
