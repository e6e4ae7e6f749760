# A blind insert in a writer's first concurrent transaction conflicts with an ordinary one's

Status: fixed
Area: transactions
Severity: refusal

**Found by** an independent tester (a model).

**The promise.** "Two transactions that both insert into one table, and use the new rowid, have no conflict."

**How it showed.** A `BEGIN IMMEDIATE` transaction inserts a row, and stays open. The tenant's first `BEGIN CONCURRENT` inserts another. The first commits, and the second's COMMIT gets `SQLITE_BUSY`. 3 runs of 3. If the tenant has had a concurrent transaction before, both commit. Nothing is lost. The lead was 7 conflicts among 4,221 transactions of blind inserts, under moves and failovers.

**Cause.** The tenant's `rowIDs` is made at its first concurrent BEGIN (`begin`, internal/worker/engine/transaction.go). So it lacks the rowids that the open transaction has taken, and hands one out again. By reading, each move, failover and sleep starts it afresh.

**Of the same kind,** from the leads of other testers. Any schema statement, even on a temporary table, made the writer forget its reservations, so a third of blind `AUTOINCREMENT` inserts conflicted beside those. And a table that had been emptied went on numbering from its last rowid.

**Fix.** A tenant has its `rowIDs` from when it opens. They are forgotten only after a `DROP` or a `VACUUM` in the main database, since nothing else gives a root page to another table. The last rowid of the write turn counts only for snapshots that lack it.

**Cost.** Every tenant now takes a lock and updates a map for each new row.

**Tests.** `TestBlindInsertsGetDistinctIDs` and `TestAnEmptiedTableIsNumberedFromOne`. Three cases of `TestAutoincrementNeverGivesAnIDTwice` needed the two transactions to be given one id. They moved to the first test, and cases with `DROP` and `VACUUM` took their place.
