# A standby with under 704 MiB free caches nothing, and a failover to it takes 40 s, while the status is well

Status: fixed
Area: replication
Severity: outage

Found by an independent tester (a model), trying the [rules for full disks](../full-disks.md). It breaks these promises:

- Under one fault and no overload, every tenant is served again in 10 s.
- A large, demanding tenant's standbys stay warm, so a failover or move doesn't stall on storage.
- `redundant` means one more failure loses and blocks nothing.

## Steps

1. Start three workers with `--memory 2GiB`, on disks of 16 GiB. Fill a tenant to 410 MB, which takes 6 MB in storage, and put it to sleep.
2. Leave 600 MiB free on both standbys' disks.
3. Update every row, in 250 commits. The status says "All is well: any one node may fail."
4. Kill the writer, and read one row.

The read is served after 38 and 42 s, on a busy machine. The standbys have fetched 7 GB, in 130,000 calls. With 200 MiB free, `--memory 512MiB` and 650 MB, it wasn't served in a minute.

In the control 900 MiB are free: the read takes under 0.1 s, after 12 MB in 16 calls. So it does with 600 MiB at 677cc5f: this is new.

## Cause

The cache grows only while more than `cacheLeaves` is free, which is up to 704 MiB (internal/base/room/room.go), and `Review` empties it below that. But a disk is full only below 128 MiB.
In between, a worker has no cache at all, and nothing says so: it stays a standby, gets new tenants, and is ready.

Reading is built on the cache. `Prefetch` and a follower's copy fetch files and keep nothing. Each page that is then loaded costs a call to storage of its own, for 35 to 55 kB, one after another.
The stores here were on loopback. With 20 ms for each call, that many would take over half an hour. Such a worker's own tenants read every page that isn't in memory in the same way.

## A right result

The cache keeps a working part while the disk isn't full, such as half of what is free beyond that. Or a worker that can cache nothing counts as full, is named, and is not chosen.

## The fix

The cache now keeps half of what is free beyond 128 MiB. The tester's case serves its read in under 0.1 s, after 16 calls. `TestATightDiskStillHasACache` shows it. Just above 128 MiB the cache is still only a few MiB.
The first try let the cache grow into the room that temporary files had left for the log, which `TestTheLogKeepsItsRoom` caught.
