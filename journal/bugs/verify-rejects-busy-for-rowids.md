# `paddock verify` fails if a statement gives up waiting for its rowids

Status: fixed
Area: tests
Severity: minor

An independent tester (a model) saw it once, [while storage was down](inserts-wait-long-without-storage.md). Ten statements got the `SQLITE_BUSY` that the manual documents for that wait.
`verify` reported nine of them as half a transaction that committed, though none had.

**Cause** `conflicted` in the checker allowed that code only for a conflict.

**The fix** The checker allows that one message, in a step that writes, after a wait of 5 s, and only while somebody else injects several faults at once, as that tester did.
Under every fault of `verify`'s own it still fails the run, as it did in 0.4.0.

**What failed** The first fix allowed it under any compound fault, after any wait. That included stops of workers alone, with storage up, so the trials could have missed a real stall.

**Test** The rows on rowids in `TestConcurrentTransactionsAreJudged`. The random run that showed it wasn't repeated.
