# A write with `RETURNING` reports another statement's count of rows

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). An `UPDATE` of three rows had a `rowcount` of 1, since an `INSERT` ran between its rows.

**Cause.** The SQLite library set the count at a statement's first step, and SQLite sets it at the end.

**Fix.** It is set at the end. `TestATenantAnswersEachCallAsALocalFileDoes` shows it.
