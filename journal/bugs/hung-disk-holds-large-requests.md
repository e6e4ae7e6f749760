# A request that meets its own worker's disk just after it has hung may get no answer

Status: fixed
Area: replication
Severity: outage

An independent tester (a model) found it. It breaks this promise: under one fault, every SQL request is answered within 10 s.
It is what [an earlier fix](hung-disk-stays-ready.md) left.

## How it showed

A worker's file system is frozen. For the next 5 to 7 s, each request to it with a body over 64 KiB, or an answer over 256 KiB, waited for as long as the disk did, even if another worker wrote the tenant.
With `fsfreeze`, all 12 such requests that were sent 0.1 or 3 s into the freeze had no answer after 30 s. Nor had a write of 1.5 MB to a tenant that this worker wrote. Those sent after 12 s, and all through another worker, were answered in time.

## Cause

Requests use the disk on their own goroutines, with no deadline, and turned away only once the disk was known to hang. `Router.attempt` puts no watch on an attempt at the worker itself.

## The fix for temporary files

Every call on a temporary file now ends as soon as the disk is found to hang (`Disk.Await`). That covers bodies, answers, uploads, sorts and journals. A large body got 503 after 7 s, and a large answer was sent from memory after 7 s.
`TestAwaitGivesUpOnlyOnAHungDisk` shows the mechanism. It costs 1.5 µs for each such call, or [far more](watched-reads-slow-imports.md), so cached reads skip it. The disk cache is passed by once the disk is known to hang.

## The fix for the disk cache and the spill file

That left a request that was sent to its tenant's writer itself, and used one of those before the hang was noticed: a large change, or a read of pages that aren't in memory.
Their calls now go through `Disk.Await` too, each with memory of its own, so that it can be left behind:

- A write to the disk cache keeps its slots, and a read goes to storage instead. So neither fails the request.
- The spill file takes no other change until one that was given up has returned, since that could overwrite a later page. A read of it that is given up ends the lease, as a failed one does, but isn't called damage.
- Whoever shrinks the cache to make room stops waiting for that.

With the disk held by `strace`, a change of 1.5 MB and three scans then got 200 after 7 to 8 s, from the next writer. A change of 180 MB that was spilling got 200 after 13 s, its SQL included, and applied once.
`TestRequestsAtAWriterWhoseDiskHasJustHungAreAnswered` in `e2e` and `TestASpillThatHangsIsGivenUpAndOverwritesNoLaterPage` in `pages` fail without it.

We had expected to give up the whole attempt, as for another worker. But that attempt would go on using the request's body and the room for its answer, so every request would need a copy of both.

A deletion that is erasing its tenant's cached pages still waits for the disk.

## What that cost

A worker with 256 MiB inserted 100,000 rows of 3 KB in one transaction, and scanned them, three times:

| File system | Insert, before | After | Scan, before | After |
|---|---|---|---|---|
| ext4 | 6.3 to 9.3 s | 8.0 to 10.1 s | 1.4 to 1.5 s | 1.3 to 1.5 s |
| tmpfs | 5.9 to 8.2 s | 6.6 to 7.3 s | 1.3 to 1.5 s | 8.7 to 9.4 s |

A read that the kernel has cached is made directly, if the file system takes `RWF_NOWAIT`. On one that doesn't, such as tmpfs, every read is handed over, and that is slow for long SQL, whose goroutine is tied to its thread. We didn't try ZFS.
For the same reason a round of eviction now runs on a goroutine of its own while anything is spilled. Without that the insert took 9.8 to 11.8 s on tmpfs.
