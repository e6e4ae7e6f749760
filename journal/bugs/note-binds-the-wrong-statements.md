# A note of foreign_keys=OFF bound statements after the PRAGMA was over

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model), before any release had it. A pinned connection of `libsql-client-go` sent `PRAGMA foreign_keys=OFF`, and then `ON` with more SQL in one request. A `DROP TABLE` there went unchecked and left orphans, and a cascade was refused.
And the dump of an empty database left [a note](../closing-streams.md) for good.

**Cause** A stream's note was withdrawn only at the end of its next request. In the dump, no statement uses a table, so its PRAGMA counted as alone.

**Fix** A stream's own note never binds it, and a transaction counts as a use of that PRAGMA.

**Tests** `TestAStreamIsNotBoundByTheNoteThatItWithdraws` and `TestTheDumpOfAnEmptyDatabaseLeavesNoNote` in `internal/worker/engine`.
