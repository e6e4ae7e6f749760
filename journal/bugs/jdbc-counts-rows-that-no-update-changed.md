# JDBC's `executeUpdate` counts rows for an `UPDATE` that matched none

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). It gave 4, after a commit that had written to an FTS5 index.

**Cause.** The driver takes the rise of `sqlite3_total_changes`. The library fetched that only with a change, which so was credited with what the `COMMIT` had added.

**Fix.** A change adds only its own rise. Unless the last statement was a change too, its request also reads the total before it, which takes no further round trip. `TestATenantAnswersEachCallAsALocalFileDoes` shows it.
