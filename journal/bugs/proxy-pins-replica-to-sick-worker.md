# The proxy keeps a replica's sync at a worker that is cut off

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it, before any release had it. One worker was cut off from all nodes, but not from the proxy. A write through a third of the libSQL replicas then took 32 s.

**Cause** The proxy [sends all of a sync's calls to one worker](libsql-sync-of-busy-tenant-never-ends.md). Only SQL left a worker that couldn't reach its tenant, so each retry of the sync went back there.

**The fix** A slow sync has its worker compared with another, just as SQL does, and leaves it if only the other reaches the tenant. That comparison wakes a tenant that is asleep.

**Test** `TestASyncLeavesAWorkerThatCannotReachItsTenant`.
