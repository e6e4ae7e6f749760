# A run that overlapped another left later snapshots naming files that were gone

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), with a slow place. Two later runs exited 0 and copied nothing, and their snapshot couldn't be exported.

**Cause** The refused run left its `progress`, which later runs trusted though a prune had taken its files. No run ever looked whether a file was still there.

**Fix** Four changes, in format 2:

- `progress` names the snapshot that it was built on, and counts only on that.
- A run lists the place first, and copies again whatever is gone. That costs a listing of the whole place in each run, where only a prune made one before.
- Every key ends with the id of the run that wrote it. A prune spares later runs' objects by that id, and no longer by their times. No run can write a key that a prune has already chosen to delete, which was possible for a part of the index whose content recurred.
- A run looks for a rival's snapshot after it has saved its own, too. A prune does nothing unless the latest snapshot has all its files.

A lock was rejected: on a bucket it would need a lease with a clock, and a paused run would outlive it.

**Test** `TestEverySnapshotThatWasCalledGoodRestoresExactly`, which overlaps a run and a prune with any write of another run.
