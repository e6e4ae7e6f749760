# The copy of a deleted tenant lacked its last commits

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A tenant was deleted 0.6 s after a commit. The status then said that the backup had every commit from before that, but the copy that was set aside lacked it.

**Cause.** There were three. A worker can't ask a lease that has ended whether its records are committed, so it left them for the follower to fetch. Nothing could fetch a deleted tenant. And a follower dropped the records of its next batch when it heard of the deletion.

**Fix.** A run or a follower now fetches the deleted tenant that the cluster keeps, and sets that aside. A worker hands over all the records of a lease that has ended with its own tombstone, which also covers a purge. A follower sets aside what was pending too.

**Cost.** One more call for each deleted tenant. A purged tenant's copy may have a commit that was never acknowledged, since it was in flight at the purge.

**What can't be had.** A purge erases whatever a backup that is away or behind had yet to fetch, and a large commit's files. A tenant that the backup never saw alive isn't copied. A worker of release 0.4.0 gives no deleted tenant.

**Tests.** `TestADeletedTenantIsSetAsideWithTheCommitsThatTheBackupHadYetToSee` and `TestTheRunbookBringsBackTheLastCommitOfADeletedOrPurgedTenant`.
