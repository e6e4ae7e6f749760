# A backup copied a damaged file from S3, and every command called it sound

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). One bit read wrong during one run. Runs, `check` and `restore-cluster` succeeded, and the restored tenant was corrupt.

**Cause** The backup's checksum was made from whatever bytes had arrived, and its audit read no pages.

**Fix** One audit compares every new block and page with its own checksum. A file that fails is copied once more, and then its tenant is missed. A place of release 0.4.0 is checked in full, by the first run and by a restore. See [the decision](../backup-keeps-what-it-had.md) for the cost.

**Test** `TestNoWrongBitGetsIntoASnapshotThatIsCalledGood`, `TestDamageThatAnEarlierReleaseCopiedIsFoundAndCopiedAgain` and `TestASnapshotBesideAFollowerReportsDamagedHistory`.
