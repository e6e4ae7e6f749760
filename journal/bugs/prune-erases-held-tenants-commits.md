# A prune erases commits of a tenant that is under a legal hold

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). A held tenant had been deleted. Storage went back to before its last commits, and a prune took the only snapshot that had them.

**Cause.** The prune took a snapshot from after a hold for one that has nothing which later ones lack. Runs set a deleted tenant's copy aside only for its tags.

**Fix.** That holds only within one era of the name. So after an accepted loss, a hold keeps the snapshots from before that too. Runs also set aside a held, deleted tenant's copy that would lose commits, since a continuous backup may have made no snapshot.

`TestABackupKeepsAndGivesAllCommitsOfAHeldTenantThatWasDeleted` shows it.
