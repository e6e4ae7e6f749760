# A request that meets its own worker's disk just after it has hung may get no answer

Status: open

An independent tester (a model) found it. It breaks this promise: under one fault, every SQL request is answered within 10 s.
It is what [an earlier fix](hung-disk-stays-ready.md) left.

## How it showed

A worker's file system is frozen. For the next 5 to 7 s, each request to it with a body over 64 KiB, or an answer over 256 KiB, waited for as long as the disk did, even if another worker wrote the tenant.
With `fsfreeze`, all 12 such requests that were sent 0.1 or 3 s into the freeze had no answer after 30 s. Nor had a write of 1.5 MB to a tenant that this worker wrote. Those sent after 12 s, and all through another worker, were answered in time.

## Cause

Requests use the disk on their own goroutines, with no deadline, and turned away only once the disk was known to hang. `Router.attempt` puts no watch on an attempt at the worker itself.

## What is fixed

Every call on a temporary file now ends as soon as the disk is found to hang (`Disk.Await`). That covers bodies, answers, uploads, sorts and journals. A large body got 503 after 7 s, and a large answer was sent from memory after 7 s.
`TestAwaitGivesUpOnlyOnAHungDisk` shows the mechanism, and the case insists on both answers. It costs 1.5 µs for each such call, or [far more](watched-reads-slow-imports.md), so cached reads skip it. The disk cache is passed by once the disk is known to hang.

## What is left

A request that was sent to its tenant's writer itself, and uses the disk cache or the spill file before the hang is noticed, waits until the disk returns. A large change does, or a read of pages that aren't in memory.
The tenant fails over all the same, and requests through other workers are sent to its new writer. [The case](../../openbugs/cases/hung_disk_holds_large_requests.py) shows it with a change of 1.5 MB.

Those calls use pooled memory and slots, some under locks, so none can simply be left behind. A right fix would give up the whole attempt, as for another worker, and copy whatever that still uses.
