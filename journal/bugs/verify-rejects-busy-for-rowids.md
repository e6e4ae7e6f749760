# `paddock verify` fails if a statement gives up waiting for its rowids

Status: open
Area: tests
Severity: minor

An independent tester (a model) saw it once, [while storage was down](inserts-wait-long-without-storage.md). Ten statements got the `SQLITE_BUSY` that the manual documents for that wait.
`verify` reported nine of them as half a transaction that committed, though none had.

By reading, `conflicted` in the checker allows that code only for a conflict. We haven't tried a fix. One should allow it only during a fault that keeps a statement from storage, or it would hide real stalls.

No test shows it: it was seen once, under random faults.
