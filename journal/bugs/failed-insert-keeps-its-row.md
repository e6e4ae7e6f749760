# An INSERT that failed its foreign key is committed anyway, after `PRAGMA defer_foreign_keys`

Status: fixed
Area: sql
Severity: loss

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Foreign keys are on. PRAGMAs act as tabled" "until the end of the transaction" "are serializable"

**How it showed.** `INSERT INTO child VALUES (?, ?)` with a missing parent gets `FOREIGN KEY constraint failed`. After `COMMIT` the row is there, and `foreign_key_check` lists it. It takes the same text having run under `defer_foreign_keys`:

- later in the same `BEGIN CONCURRENT` transaction;
- in an earlier transaction of the same request;
- in an earlier transaction of a stream with a temporary table.

All three, in 3 runs of 3. With another text for the failing INSERT, no row stays.

**Cause.** SQLite compiles the setting into a statement. It turns the setting off at COMMIT or ROLLBACK, without expiring statements. The stale program inserts first and has no statement journal to undo that. Paddock's cache (internal/worker/engine/sqlite/stmt.go) reuses it, since only `scrub` (sharing.go) expires statements. The rewind at internal/worker/engine/catchup.go has the same gap.

**Of the same kind.** `ON DELETE RESTRICT` is also left out of programs compiled under the setting.

**Fix.** `defer_foreign_keys` is now a switch of the stream like the others, which the engine turns off at the end of a transaction. A connection drops its prepared statements whenever a switch changes. The first idea, to bypass the cache while the PRAGMA may be on, needed a flag of its own and left the setting out of transcripts.

**Test.** `TestAFailedInsertLeavesNothingAfterKeysWereDeferred`. `TestLookAlikeTenantsBehaveLikePlainSQLite` compares this kind with plain SQLite.
