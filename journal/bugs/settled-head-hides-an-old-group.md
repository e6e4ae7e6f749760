# A look at a cold tenant let an old copy of its group pass

Status: fixed
Area: storage
Severity: loss

A developer (a model) found it by reading. On a running cluster, one of eight tenants then answered without its commit. With the fix, all eight got 503.

**How it showed** A tenant in a later group of stores commits, and sleeps. Its worker then issues a token for another cold tenant of that group. The cluster stops, and that group is put back to a copy from before the commit.
No worker notices, and the first tenant is served without its commit.

**Cause** A worker knows a later group by the last head that it published there. To settle a head is to publish it again (S3), however old it is. That head then replaced the worker's landmark, and spread to the others as the newest.

**Fix** A publish of the very version that the worker has just read leaves no landmark. `TestSettlingAnOldHeadLeavesTheLandmarksAlone` shows it.
The worker kept its latest reads for that, [which wasn't enough](old-landmark-displaces-the-newest.md). If a settle is what makes a lone head count, that head gets no landmark either.
