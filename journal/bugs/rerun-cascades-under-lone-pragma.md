# A concurrent transaction cascaded at its COMMIT, after a lone foreign_keys=OFF

Status: fixed
Area: transactions
Severity: loss

**Found** by an independent tester (a model), before any release had it. After a lone `PRAGMA foreign_keys=OFF`, a concurrent transaction replaced a parent that had no child yet. Another client added one. The `COMMIT` succeeded, and the child was gone.

**Cause** The bar on keys' actions was set before each of a request's statements. A transaction that catches up runs its statements again by another path, with the session that it had before its `BEGIN`.

**Fix** The transcript keeps the bar with each statement, as it keeps the time and the random bytes. Using the notes that stand at the `COMMIT` instead would fail a cascade that ran before the PRAGMA came.

**Test** `TestNoKeyActsUnderALonePragmaWhenATransactionIsRunAgain` in `internal/worker/engine`.
