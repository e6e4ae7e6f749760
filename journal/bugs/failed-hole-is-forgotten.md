# A store forgets a hole that it failed to punch, so purged bytes stay on its disk

Status: open

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks this promise:

- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.

## How it showed

A tenant is purged while `fallocate` fails with ENOSPC on one store, as it can on a full disk. The fault ends a second after the first failure. Over a minute later the row's bytes are still in that store's pack, and gone from the other two. 3 of 3 runs. The control traces the store and injects nothing. The script needs `strace`, and the right to trace its own cluster.

## Cause

internal/base/fsutil/sparse.go drops the error: "Nothing depends on that". Erasure does. internal/store/disk/holes.go goes on as if it had worked, and it deletes the order for the hole. `Reclaim` searches a pack only once 1 MiB of it is wasted, or after a crash.

## A right result

The hole stays listed and is tried again, or the range is overwritten with zeros. A lasting failure shows in the log or the status.

## Of the same kind

The other callers of `Punch`: internal/store/disk/packs.go, internal/worker/pages/spill.go and :108, and internal/worker/pages/pagefile/diskcache.go.

The expected failure [`failed_hole_is_forgotten.py`](../../openbugs/cases/failed_hole_is_forgotten.py) shows it.
