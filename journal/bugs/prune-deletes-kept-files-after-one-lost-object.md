# After one lost object, a prune deleted sound files of a snapshot that it kept

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). An older snapshot lost one pack. The prune then deleted the files of a tenant that didn't need that pack.

**Cause** The walk ended at the missing object with no error, so the files of all later names counted as garbage.

**Fix** After an incomplete walk no file is erased. The prune fails, and names the snapshot to mend or give up. It still deletes old snapshots, so the block ends once that one has aged out. Until then the place grows. Walking on was rejected, since putting the object back would no longer help.

**Test** `TestAPruneErasesNoFileWhileASnapshotThatItKeepsCantBeRead`.
