# A worker that is listed as down creates plain tenants after `group encrypt` has succeeded

Status: fixed
Area: operations
Severity: leak

**Found** by an independent tester (a model). One worker had lost only the coordinator. A tenant that it created in the next two seconds was plain, and its first rows reached three disks in the clear.

**Cause.** Neither the trial of the master key nor the news of the change went to a worker that was listed as down.

**Fix.** Both go to every enrolled worker, and the change is [an order](../orders.md), which fails and names any worker that doesn't answer. Holds, retentions and the rules for clients had the same gap, and are orders too.

`TestAnOrderReachesAWorkerThatIsListedAsDown` and `TestAnOrderIsStoredAndFailsWhileAWorkerIsSilent` show it.
