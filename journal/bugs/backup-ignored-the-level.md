# A backup's program ignored the cluster's level

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it by reading. No release had two levels yet.

**Cause.** `paddock backup run` decodes heads, manifests, log records and the workers' outboxes, all of which follow the level. But it is no node, so it neither learned the level nor was asked about it.
`upgrade finish` would have succeeded beside a follower of the earlier release, which could then no longer read what it was sent. And in a later release, `level.Has` would never have turned true in a backup, so its own formats could not have grown.

**The fix.** Each time that a backup asks for the cluster record, it checks and learns the level. One that doesn't fit exits, with `--every` too, so that its supervisor starts the program that is now installed.
A follower's mark has the newest level of its release, and `upgrade finish` names a part that can't take the new one. To rely on the exit alone was rejected, since the backup would stop just after the step that can't be undone.

**The test** is `TestABackupMustFitTheLevelAsANodeMust`.
