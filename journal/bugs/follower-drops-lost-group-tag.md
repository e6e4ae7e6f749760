# A continuous backup drops a group's tag that storage has lost, with no prune

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). The tag was made since the last snapshot, and storage went back. The follower replaced its tips, and nothing had the tag any more. A ten-year tag went the same way while it was pending.

**Cause.** Groups' tags were left to the snapshots, and a tip is none.

**Fix.** Before a follower or a single run replaces tips that have a group's tag which the cluster has lost, it saves them as a snapshot, unless the latest has that tag already. Prunes spare it as they do any such snapshot.
Setting copies aside would have mended only sealed tags, since a pending one is in no tenant's table. The snapshot is one small object.

**Test.** `TestAGroupsTagThatOnlyAContinuousBackupHasOutlastsAnOldCopyOfStorage`.
