# foreign_keys=OFF in a batch is ignored, and the next statement cascades

Status: fixed
Area: sql
Severity: loss

An independent tester (a model) found it. The manual advised sending a PRAGMA in the same batch as its statements. A batch of `OFF` and a `REPLACE` deleted that customer's invoices.

**Cause** A batch is a transaction, where SQLite ignores that PRAGMA. Only migrations barred cascades after it.

**The fix** Any transaction now does, until it ends or sends `ON`. The advice is corrected. `TestNoKeyActsInATransactionThatHasAskedForKeysOff` shows it.
The tests that compare with plain SQLite now take such an `OFF` back, since this difference is meant.
