# With the coordinators down, standbys that know nothing of each other never take over

Status: fixed
Area: replication
Severity: outage

`TestServesWithoutCoordinators` found it, once, on an idle machine. After the writer was killed, a write got 503 at the end of its 9 s. Both standbys logged
`its address is unknown` about each other. No data was at risk, but the tenant would have waited for the writer or the coordinators. Release 0.2.0 has both causes.

**Cause 1.** The coordinators had founded two etcd clusters. The first by name started a little late, and founded one. Until its election ended it counted neither as waiting nor as serving,
so the other two were a waiting majority, and founded another. The weaker one also took nodes, since it saw the others serve, and didn't ask in which cluster.
It would have dissolved, but the test killed them all first.

**Cause 2.** Without coordinators, a worker learnt only of nodes that connected to it. The writer knew both standbys, but neither could dial the other, and T2(b) needs both.
One cluster is enough for that: stop a worker, restart the coordinators, add another worker, lose the coordinators, and start the first.

**The fix.** A coordinator gives a cluster that has just been founded five seconds to serve. One that sees a stronger cluster gives way before it takes any node.
Of 100 starts with the first coordinator up to 0.9 s late, 15 founded two clusters, and now none does.

Since views can differ anyway, a worker or store that lacks the coordinators also asks three of the nodes connected to it, twice a second, who they are and whom they know (`cluster/meet.go`).
A worker adds the workers of its own storage that it has never heard of, and takes them for down if a coordinator later doesn't list them. This also mends a stale state, address or storage of a known member.

**Wrong guesses.** That any member could be passed on. [A store on the wrong directory](foreign-store-adds-workers.md) then spread another cluster's. And that it took only a slow first election. With all three started together, none of 100 starts went wrong.

**Cost.** Six small calls a second from each node, only while it lacks the coordinators. The list is sent only if a hash of the names differs. If a founder hangs before it serves, the others found five seconds later than before.

**What is left.** News takes up to a second for each step, and passes only between connected nodes. On S3, where no store is connected to all, the writer may be the only link,
and may die within that second. The tenant then waits until another worker, the writer or the coordinators bring the news.

**Tests.** `TestStandbysThatNoCoordinatorIntroducedTakeOver` in `e2e` gets the same 503 without the fix. Also `TestWorkersWithNoCoordinatorLearnOfEachOtherThroughAThirdNode` in `cluster`,
and `TestOnlyTheFirstOfAWaitingMajorityFounds` and `TestOfTwoClustersTheWeakerTakesNoNodes` in `coordinator`.
