# Two committed rows get the same AUTOINCREMENT id, when one comes from a concurrent transaction

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), in 0.2.0, which the paths here describe.

**The promise.** "are serializable in commit order" "handed out as by a sequence"

**How it showed.** A queue table. A sends `BEGIN CONCURRENT` and an `INSERT … RETURNING id`, and gets 1. Someone sends `PRAGMA optimize`. B inserts a job, also gets 1, commits, and the job is deleted. A's `COMMIT` succeeds, with id 1.

`CREATE TABLE IF NOT EXISTS` or a misspelt statement does as well as the PRAGMA. None is needed if A is the tenant's first concurrent transaction since it opened, and B's is already open. 4 cases of 4, in 3 runs of 3.

**Cause.** internal/worker/engine/attach.go forgets open transactions' reserved rowids after any statement of kind `Define`, and transaction.go starts with none. At COMMIT, sqlite/core/chance.go checks only that the rowid is free, and not that the table's counter hasn't handed it out meanwhile.

**Of the same kind.** A row that was inserted with an explicit id and deleted.

**Fix.** The reservations know since which commit they have seen every new row, and which rows got their ids past them, as explicit ids do. If the counter has passed a reserved id and either leaves a doubt, the row gets a new id, which is a conflict. Comparing with the counter alone wouldn't do: ids commit out of order by design. A tenant that uses concurrent transactions pays one more lock for each row with an explicit id.

**Test.** `TestAutoincrementNeverGivesAnIDTwice`.
