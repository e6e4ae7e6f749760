# Queries across tenants with large results took a worker of 512 MB to 1 GB

Status: fixed
Area: overload
Severity: outage

**Found** by a developer (a model), with a test that floods each route. Sixteen queries each got 20 MB from every tenant.

**Cause** Each batch of each query could make one result of any size, in no pool, and keep it in memory until its client had read those before it.

**Fix** A tenant's writer claims a result as it grows. A worker makes only a few large results at a time, as many as one query's batches on a small worker, and a result of over 2 MiB then waits on the disk.
It can't wait in memory under a claim: an earlier batch of the same query may need that claim, and the two would wait for each other.

**Cost** Such a result is written to the disk once or twice, and its query fails if no worker's disk has room. Queries that run together take turns for their large results.

**Test** `TestNoDownloadOrImportTakesAWorkerPastItsMemory`.
