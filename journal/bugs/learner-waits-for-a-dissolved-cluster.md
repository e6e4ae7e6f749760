# A restarted coordinator waited 30 s for an etcd cluster that was gone

Status: fixed
Area: cluster
Severity: outage

**Found by** a developer who measured how near the trials come to their bounds. In `TestEveryFaultOnEveryRole/coordinator`, on starved cores, redundancy took 23 and 26 s after one fault, in 2 runs of 5. It usually takes under a second, and the limit is 30 s.
Restarting the coordinators in turn, twice each within a second, repeated it in 2 faults of 196. No request failed for it.

**Cause** A coordinator joins as a learner, and waits up to 30 s to become a voter. If another restarted meanwhile, that cluster lost its quorum, and the other two founded a new one.
A voter looks twice a second whether it should give its cluster up for another. A learner never looked.

**The fix** It looks too, by the same rule.

**Test** `TestALearnerWhoseClusterHasDissolvedGivesUpOnIt`, which without the fix ends after the 30 s.

**Cost** Two more calls every half second, while a coordinator joins.

**Wrong guess** That the other directory, which the fault gives the coordinator, played a part. A coordinator keeps nothing of etcd over a restart.
