# On a tight disk the cache evicts what it has just fetched ahead, and a failover takes 20 to 40 s, while the status is well

Status: fixed
Area: replication
Severity: outage

Found by an independent tester (a model), trying the [fix for tight disks](tight-disk-stalls-failover.md). That was tried with a tenant that takes 6 MB in storage. This is what is left, for one that is larger than the cache.

**Promise** Under one fault and no overload, every tenant is served again in 10 s. `redundant` means that one more failure blocks nothing.

**Steps**

1. Start three workers with `--memory 512MiB --storage-delay 10ms`, on disks of 16 GiB. Fill a tenant with 300 MB of random bytes, and put it to sleep.
2. Leave 200 MiB free on both standbys' disks. Each then has a cache of 36 MiB.
3. Update 30,000 scattered rows, in 150 commits. The status says "All is well".
4. Kill the writer, and read one row.

The read is served after 20 to 32 s (three runs of three), in which the new writer fetches 1.5 to 1.7 GB. With 150 MiB free it took 38 s, with 300 MiB 10 s, and with 400 MiB no time.
A scan of the table afterwards gets `SQL_TIMEOUT`, where on an empty disk it takes 0.4 s. Release 0.2.0 was no better.

**Control** With empty disks and `--cache-disk 36MiB`, a cache of the same size, the read is served in 3 s, after 0.3 GB.

**Cause** By the code. `diskCache.share` (internal/worker/pages/pagefile/diskcache.go) goes by `--cache-disk`, and not by what the disk lets the cache hold. So do `Prefetchable`, the fetching of whole files, and a standby's copy.
A replay thus fetches batches that are far larger than the cache. Most of each is evicted before it is read, and is then fetched again, a page at a time.

**A right result** Those sizes go by what the cache can hold now.

**Fix** They go by the room that the cache had when the disk was last measured. The case is then served in 4 s. It costs nothing on a disk with room.

**Test** `TestTheDiskCacheTakesOnlySpareRoomAndGivesItBack`.
