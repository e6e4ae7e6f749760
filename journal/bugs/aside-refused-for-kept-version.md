# A deleted tenant's copy was refused, though it had rightly kept a migration's first version

Status: fixed
Area: backups
Severity: refusal

**Found by** an independent tester (a model), in the check of a fix.

**How it showed.** A migration was amended with no rollback. A tenant that had taken it earlier was backed up, and deleted with no further commit. `backup restore` refused its copy as one that might lack a rollback.

**Cause.** [An earlier fix](lagging-copy-passes-as-amended-without-mark.md) refuses a copy that is older than the amendment. A copy that was set aside had no time but that of its last commit.

**Fix.** The tip of an aside now has the time up to which the place had its copies whole, by the snapshot or the follower's tip before it. The aside's own time would be too late, since a rollback passes over a tenant that is deleted by then.

**Test.** `TestADeletedTenantsCopyThatRightlyKeptAFirstVersionIsRestored`.
