# Two workers' old copies passed after a standby was replaced, and lost commits that all three disks had

Status: fixed
Area: replication
Severity: loss

An independent tester (a model) copied two quiet workers' directories 12 s after five commits, and killed the third worker. It put the copies back 30 s later.
The tenant opened at txid 0, in 3 of 3 runs, and in none when another tenant had committed meanwhile.

To replace a standby makes new replicas but writes no record, so no note followed. The cause, the fix and the tests are those of [the copies of quiet workers](old-copies-of-quiet-workers-lose-commits.md).
