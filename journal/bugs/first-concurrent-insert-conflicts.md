# A blind insert in a writer's first concurrent transaction conflicts with an ordinary one's

Status: open

**Found by** an independent tester (a model).

**The promise.** "Two transactions that both insert into one table, and use the new rowid, have no conflict."

**How it showed.** A `BEGIN IMMEDIATE` transaction inserts a row, and stays open. The tenant's first `BEGIN CONCURRENT` inserts another. The first commits, and the second's COMMIT gets `SQLITE_BUSY`. 3 runs of 3. If the tenant has had a concurrent transaction before, both commit. Nothing is lost. The lead was 7 conflicts among 4,221 transactions of blind inserts, under moves and failovers.

**Cause.** The tenant's `rowIDs` is made at its first concurrent BEGIN (`begin`, internal/worker/engine/transaction.go). So it lacks the rowids that the open transaction has taken, and hands one out again. By reading, each move, failover and sleep starts it afresh.

**What would be right.** Both commit, or the manual names this conflict.

**Test.** None yet.

The expected failure [`first_concurrent_insert_conflicts.py`](../../openbugs/cases/first_concurrent_insert_conflicts.py) shows it.
