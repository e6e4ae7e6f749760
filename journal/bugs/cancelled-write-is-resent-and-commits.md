# A cancelled write is sent again, and commits

Status: fixed
Area: operations
Severity: wrong

An independent tester (a model) found it, before any release had it. The answer to a cancelled script was lost, the proxy sent the script again, and its `DELETE` committed.

**Cause** [The first fix of cancels](cancelled-write-commits.md) refused a request that had changed anything, and a refusal leaves no receipt. It had also logged the script's note of `foreign_keys=OFF` by then.

**The fix** The request is undone with its PRAGMAs, and answered anew with `SQLITE_INTERRUPT` for each statement. That answer gets a receipt. A stream with temporary tables ends.
`TestACancelledRequestCommitsNothingAndIsRefusedForGood` shows it.

**This fix at first forgot a transaction that the cancelled request had begun,** so the next write committed alone. Another independent tester (a model) found that. `TestACancelLosesTheTransactionThatItsRequestBegan` shows it.
