# A store forgets a hole that it failed to punch, so purged bytes stay on its disk

Status: fixed
Area: storage
Severity: leak

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.

## How it showed

A tenant is purged while `fallocate` fails with ENOSPC on one store, as it can on a full disk. The fault ends a second after the first failure. Over a minute later the row's bytes are still in that store's pack, and gone from the other two. 3 of 3 runs. The control traces the store and injects nothing. The script needs `strace`, and the right to trace its own cluster.

## Cause

internal/base/fsutil/sparse.go drops the error: "Nothing depends on that". Erasure does. internal/store/disk/holes.go goes on as if it had worked, and it deletes the order for the hole. `Reclaim` searches a pack only once 1 MiB of it is wasted, or after a crash.

## The fix

`Punch` overwrites the range with zeros if it can't make a hole, which mends its callers on workers too, and file systems that have no holes. It skips what reads as zeros,
so it takes no more room. If that fails as well, a store keeps the hole listed, logs it, and tries again each second. A pack that a crash left unsearched likewise stays marked.
A worker's cache and spill file don't try again: on a disk that takes no writes at all, such a slot stays until its next use.

A model that read this code found two more faults, which are fixed with it:

- A failed fsync after a hole was tried again, and the second could succeed having written nothing. The store now exits, as after any other.
- Free space was counted in `Bsize` and not `Frsize`, which overrated it on some FUSE and shared mounts.

`TestARangeIsErasedOrTheCallerHearsWhyNot`, `TestAFailedFsyncOfAHoleFailsTheDisk` and `TestFreeSpaceIsCountedInFragments` show them.
