# `accept-loss` spared an old worker whose replacement hadn't enrolled

Status: fixed
Area: replication
Severity: loss

**Found by** CI, on a busy machine: in `TestAcceptingALossEndsTheWorkersOnTheFormerDirectories`, one of three old workers ran on. 25 more runs passed.

**Cause.** The command ended every start of a replaced worker but the latest in storage, which it took for the replacement's. But a worker listens after 2 s whether or not it has enrolled, and the log shows that this one had waited those 2 s.
So the latest start was probably the old worker's own. With two such, [there would be two writers](accepted-loss-leaves-two-writers.md). That is inferred from the logs: the failure itself didn't repeat.

**Wrong guess.** That the old worker had started too late to be a member of the lease. It was the writer in every rerun.

**The fix.** The latest start is spared only if it is on the directory that the worker of that name reports now. Since [terms](../terms.md), that worker names the very start to spare. `TestAnOustedWorkerThatReachesStorageEndsAndWithdrawsItsPermit` shows it.

**Cost.** If the old worker enrolled after its replacement, both end, and the replacement must be started again. Before, only the replacement ended.

**Checked** by a developer who did not write the change (a model). Reading found no fault in the change. A lead, not tried: an old worker whose own start has not yet enrolled has no number to oust, and would enrol afterwards as the latest start.
