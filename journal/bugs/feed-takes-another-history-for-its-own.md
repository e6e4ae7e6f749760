# A tenant's feed took another history for the one that it had read

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model), before the feeds were released.

**How it showed.** A consumer read two commits, which set a value to 2 and to 5. They were given up, as `accept-loss` or a restore of the cluster does, and two others took their txids.
The old cursor then got a `position`, which says that nothing is missing, in two cases.

**Cause.** First, a worker keeps a reader between two polls and during a stream, and never compared that with the tenant again. It noticed only a log that was shorter, or a later change that didn't fit.
Second, the cursor had only the content's checksum. SQLite's change counter is in that, but two equally long histories that end alike, such as 3 and 5, have the same. A webhook would never hear of the 3.

**Fix.** A reader opens itself again from its position whenever the tenant has a new lease, by the same way as when history expires. The cursor also has the txid and the microsecond of the last commit that was read, which are compared with the log.
Both clients had the same hole within a commit that was cut short: they skipped as many events as they had yielded, and so could join halves of two commits. They now compare its time.

**Test.** `TestAnotherHistoryNeverPassesForTheOneThatWasRead`, `TestACommitThatIsCutShortNeverGoesOnAsAnother`, and its like in `clients/js`.
