# A prune deleted the last whole snapshot while a loss was being mended

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** The place lost a layer that its latest snapshot needed, and the follower began to copy the tenants again. Before it had done so, `paddock backup prune` deleted the earlier snapshots of that day, which were whole, and their files. Nothing in the place could then be restored.
Meanwhile a restore without `--snapshot` said that there was no finished backup, though there was. And `backup list` showed nothing if any one snapshot was damaged.

**Cause.** A prune checked only that the newest state had lost nothing. A follower that starts again from what is left has a newest state that leads to nothing lost, but lacks tenants.

**Fix.** The latest snapshot must be whole too, as the manual always said. A restore says to choose a snapshot, and the list goes on past one that it can't read.

**Test.** `TestWhileALossIsBeingMendedTheLastWholeSnapshotIsKeptAndOffered` in `backup`, and the end of `TestABackupSurvivesTheLossOfEveryDisk` in `e2e`.
