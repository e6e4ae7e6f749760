# A replaced node's old process can be accepted again

Status: fixed
Area: cluster
Severity: wrong

Developers (models) reasoned it out, and it has been in the guarantees since 0.1.0.

Nodes remember the latest start of each peer, and refuse an earlier one. They keep that in memory, so a node that has restarted since takes the old process for the real one.

## Stores

Rule S5. A store fsyncs a peer's starts before it gives that peer a report, and a store takes no part without both peers' reports (S4). So both peers of a replacement refuse the old process
for good. A store that starts also takes each peer's word for the other's former starts, since a new directory has met none. A store that reaches no peer lists nothing, or a worker that has
restarted could take a page from the old process. The models have one process for each name, which is what this rule gives them.

Cost: one fsync on each peer when a store starts. Left: 64 former starts are kept. An old process that reaches a new directory before that has heard its peers may make the replacement exit, though it gets no vote.

`TestAReplacedProcessIsRefusedByPeersThatHaveRestarted` shows it.

## Workers

A worker's enrolment in storage names its latest start. Each reads its own every 2 s, and exits if a later process with the same coordinators has enrolled. Until then T2 keeps the two apart,
since they have different directories. `TestAReplacedWorkerEndsThoughNoPeerTellsIt` shows it.

A process that starts afresh on the old host is the later one. No node can tell that from an operator who brings the right directory back.
