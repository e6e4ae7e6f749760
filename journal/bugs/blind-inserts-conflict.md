# Blind inserts and increments conflict when their table has an ordinary trigger

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "Blind increments and inserts don't conflict." "a `CHECK` or a trigger now fails"

**How it showed.** Two `BEGIN CONCURRENT` transactions send the same writes and read nothing. The later one commits first. The other then gets `SQLITE_BUSY`, with any of these:

- two INSERTs into a table with the usual FTS5 trigger;
- one `INSERT … VALUES (1), (2)`, with a trigger that counts rows;
- an INSERT and `SET n = n + 1`, with a `SELECT RAISE(…) WHERE` guard that never fires.

15 pairs of 15, in 3 runs of 3. None conflicts if they commit in their first order. No ORM retries by itself.

**Cause.** internal/worker/engine/sqlite/sandbox.go takes any SELECT for a subquery: FTS5's own, a list of VALUES, or a RAISE. catchup.go then compares all that the statement wrote, counters and FTS5's segments included.

**Of the same kind.** Single inserts into an R*Tree.

**Fix.** A statement has a subquery only if a SELECT in it, its views or its triggers names a real table. A new hook tells that, and leaves out what virtual tables and the parsing of a schema run for themselves. What remains: a write with a real subquery is still judged by all that it and its triggers wrote, so it may conflict though the subquery gave the same answer.

**Test.** `TestBlindWritesDontConflictWhateverTheirTriggers`.
