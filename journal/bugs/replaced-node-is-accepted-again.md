# A replaced node's old process can be accepted again

Status: open

Developers (models) reasoned it out, and it has been in the guarantees since 0.1.0.

Nodes remember the latest start of each peer, and refuse an earlier one. They keep that in memory, so a node that has restarted since takes the old process for the real one.
Stores could fsync their peers' starts before they answer a merge. That hasn't been tried.

No test shows it: no case is written.
