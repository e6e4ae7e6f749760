# A replaced node's old process can be accepted again

Status: open

Developers (models) reasoned it out, and it has been in the guarantees since 0.1.0.

Nodes remember the latest start of each peer, and refuse an earlier one. They keep that in memory, so a node that has restarted since takes the old process for the real one.
Stores could fsync their peers' starts before they answer a merge. That hasn't been tried.

## Workers

A worker's enrolment in storage names its latest start. Each reads its own every 2 s, and exits if a later process with the same coordinators has enrolled. Until then T2 keeps the two apart,
since they have different directories. `TestAReplacedWorkerEndsThoughNoPeerTellsIt` shows it.

A process that starts afresh on the old host is the later one. No node can tell that from an operator who brings the right directory back.
