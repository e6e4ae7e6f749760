# `paddock verify` fails if a statement gives up waiting for its rowids

Status: fixed
Area: tests
Severity: minor

An independent tester (a model) saw it once, [while storage was down](inserts-wait-long-without-storage.md). Ten statements got the `SQLITE_BUSY` that the manual documents for that wait.
`verify` reported nine of them as half a transaction that committed, though none had.

**Cause** `conflicted` in the checker allowed that code only for a conflict.

**The fix** The checker allows that one message, and only during a fault that already excuses refusals, such as the loss of all storage. Under a single fault it still fails the run, or it would hide real stalls.

**Test** Two rows of `TestConcurrentTransactionsAreJudged`. The random run that showed it wasn't repeated.
