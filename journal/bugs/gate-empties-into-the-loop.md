# A worker whose cores are full admits requests without bound

Status: fixed
Area: cluster
Severity: outage

**Found** by an independent tester (a model), who saw 22,000 requests under way on a worker whose limit was 111. They waited for over 10 s, and couldn't be refused in time.

**Cause.** A request stopped counting at its gate after four times the commits' delay, as if it waited for something of its own. Replication goes ahead of requests, so that delay stays short on full cores. The gate so emptied into the loop's queue, which has no bound, fairness or deadline.

**Fix.** The time for which the loop is behind doesn't count towards that span. `TestWorkKeepsItsPlaceUntilItHasHadACore` checks the gate, and the simulation in `lab/sim/survivor` a whole worker's admission. Under the faults that we measured, the loop held at most 728 requests, against up to 35,444 before.

**Cost.** About 0.3% more CPU for a request. It ends most of the long waits, but [not the refusals](starved-fleet-refuses-after-losing-a-zone.md). [The redesign](../overload-redesign.md) has the runs and the wrong guesses.
