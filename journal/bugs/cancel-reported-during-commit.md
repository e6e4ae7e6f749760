# A cancel during a long `COMMIT` was reported for a transaction that could commit

Status: fixed
Area: transactions
Severity: wrong

**Found by** an independent tester (a model), by reading.

**How it showed.** In a test of the two steps' order: a cancel that came after the `COMMIT` had made its last check listed the request as cancelled.

**Cause.** A stream noted that it was too late, but a request that had run long enough to be listed was cancelled by another flag.

**Fix.** The request notes it too, under the lock that the cancel takes. So a `COMMIT` can no longer be interrupted by a cancel, only by its limit on time.

**Test.** `TestACancelPassesOverACommitThatHasBegun`.
