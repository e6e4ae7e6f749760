# A transaction that had committed was called rolled back

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model), who read the code that names a loss's cause. A client misses the answer to its `COMMIT`, and so keeps the old baton. If its next statement was anything but `COMMIT` or `ROLLBACK`,
such as a `SELECT` to see what had happened, it was told: "the transaction was rolled back … Send ROLLBACK, then run it again". A `COMMIT` after that was told the same. Following that advice applied the transaction twice.

**Cause.** Only a request that had both the old baton and a `COMMIT` was treated as in doubt, and the next baton forgot the doubt.

**Fixed.** The doubt is now part of the cause, which batons carry. If the writer remembers the commit, each statement gets `OUTCOME_UNKNOWN` until `ROLLBACK`. If it didn't see the rollback itself, as after a failover,
the message says "Unless you have sent its COMMIT before". `TestNoStatementAfterAnUnansweredCommitIsToldOfARollback` shows it.
