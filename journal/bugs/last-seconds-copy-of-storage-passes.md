# A copy of storage that lacks only its last second passes after every worker has crashed

Status: open
Area: storage
Severity: loss

**Found by** a model that went through the limits in the manual. A developer (a model) wrote its case.

**How it shows.** The stores are copied, a tenant is created, and every node is killed. On the copy the tenant doesn't exist, and the status says that all is well.

**Cause.** A worker saves its mark about a second after a write, and not before it answers.

**What was tried.** No fix was attempted. We checked [the earlier verdict](../floors.md#what-still-passes), and agree that one is possible: fsync a landmark for each head on the worker before anything relies on that head. It adds an fsync to every creation, wake, sleep and checkpoint, and a worker whose disk is full or hangs could no longer flush its tenants to storage.
