# A backup gave up a deleted tenant's last commits if one fetch of them failed

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), in [an earlier fix](aside-lacks-last-commits-before-deletion.md).

**How it showed.** Storage failed the reads of a deleted tenant during the run that saw the deletion. That run exited with 0, and no later one fetched the last commits.

**Cause.** Any failure that was the tenant's own counted as final.

**Fix.** Unless its files are lost or damaged, the tenant now counts as missed, and keeps its earlier copy until a fetch succeeds or it is purged.

**Cost.** A restore of the cluster from such a snapshot brought that copy back. And if the name had a new tenant already, the old one couldn't stay, so its last commits were never fetched. [A later fix](restore-revives-deleted-tenant-that-was-missed.md) mended both.

**Test.** `TestADeletedTenantIsMissedUntilItsLastCommitsCanBeRead`.
