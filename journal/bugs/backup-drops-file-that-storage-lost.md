# When storage lost a file, the backup dropped its own copy and said that all was sound

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), by deleting one object from the bucket.

**Cause** An entry's files were whatever storage listed. Nothing compared them with what the head needs.

**Fix** One audit, for `run` and `check`, walks the entry's catalogs and logs as they are in the place, back to the checkpoint that was checked before. A file that storage no longer lists stays while it is needed, or no older than the oldest checkpoint. Entries of format 1 are checked once, by the first run.

If both lack a file of the present content, the tenant is missed. If only its history lacks one, the new content is saved all the same, and the run fails once: the first plan, to keep the old copy, would have stopped that tenant's backups for the whole retention.

It costs a read from the place for each new checkpoint.

**Test** `TestEverySnapshotThatWasCalledGoodRestoresExactly` and `TestAFileThatNobodyHasIsReported`.
