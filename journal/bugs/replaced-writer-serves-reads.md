# A replaced writer served a transaction's new reads, to a revoked token

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model). The guarantees had stated it as an exception.

**How it showed.** A transaction read one table at its writer, which was then cut off. Another worker took over and acknowledged a write, and the tenant's tokens were revoked.
15 s later the transaction read another table, and got 200 with its rows, at the old lease and txid.

**Cause.** Rule C7 proved a transaction's snapshot once, to save a wait for a standby at each statement. Later answers asked nobody, so the writer never found out. The rows were
those of a valid snapshot, and the model asked no more than that. But three promises are about the answer: a revocation holds once it returns, a superseded writer answers no later
request, and `Paddock-Txid` never goes down. The guarantees and the verifier's check had been narrowed to fit. A cursor's later parts were confirmed only if their txid was higher.

**Fix.** C7 is gone, with its code and its caveats. Every request of a transaction and every part of a cursor needs C5. The verifier judges each answer as of its own start again.
The model keeps the transaction, for C5's proof by a later commit, and `snapshot/naive/C5-proved-once` is the old rule.

**Cost.** A round trip to a standby for each statement, inside the write turn, and for each 128 KiB of a cursor. [The rule's own figures](../transactions.md#what-each-change-gained) had `BEGIN IMMEDIATE`
at 29 to 52 transactions a second without it, and at 53 to 61 with it. A transaction in one request pays nothing.

**Tests.** `TestEveryAnswerInsideATransactionNeedsTheLeaseProved` and `TestEveryPartOfACursorNeedsTheLeaseProved` in `worker/tenant`. `TestEveryAnswerFromASnapshotNeedsProof` replaces
`TestASnapshotIsProvedOnce`, which required the bug. So did the checker's case "old lease answers from a snapshot", which must now be reported.

**Review** by an independent tester (a model). The old test was rightly replaced: it required the bug. The new one no longer looks at the answer to `BEGIN IMMEDIATE`, at a write inside a transaction,
or at a read after `ROLLBACK`. That loses little, since only a request's own record is now taken as proof. `model/snapshot.go` is stricter: every request that arrives after the takeover counts as stale, where only
the one that took the snapshot did. So is the verifier's check of order. On real processes, a cut-off writer refused every later request of four kinds of transaction, a repeated baton, and a stream with a temporary table.
Cursors of 25 s ran to their end, and shorter ones outlasted paused stores and a killed standby.
