# After an accepted loss, the continuous backup dropped the commits that only it had

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). The workers lost their disks, and the follower had all 20 rows. Seconds after `accept-loss`, no snapshot had any.

**Cause** The follower replaced its copy with the tenant that had gone back, and its earlier tips were deleted after 32 s. A run that took over from a follower did the same.

**Fix** A copy that the next one doesn't continue is set aside until a prune. See [the decision](../backup-keeps-what-it-had.md) for the cost, and for why this isn't a whole snapshot.

**Test** `TestWhateverTheClusterDoesItsCommitsStayInTheBackupUntilAPrune` and `TestTheRunbookLosesNothingThatAContinuousBackupHad`.
