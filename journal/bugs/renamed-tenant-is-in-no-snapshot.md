# A tenant that is renamed during a backup is restored under neither name

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). A tenant was forked and then deleted while `backup run` was copying. The run exited with 0, its snapshot had neither name, and `restore-cluster` named nobody.
A continuous backup's tip does the same for as long as the fork takes to copy.

**Cause.** A deletion from after a snapshot's time counted at once, and a creation from after it didn't.

**Fix.** A run that has met any tombstone goes over the names once more, and adds the tenants that have been created meanwhile. [A name that is reused meanwhile](second-scan-drops-renamed-tenant.md) brings a further scan.
That costs a second listing, or a second read of the changed heads. `restore-cluster` also names each tenant that was set aside after the moment that it prints and that it lacks, with the snapshot that has it.

We first meant to keep any tenant that was deleted after the snapshot's time. But a deletion is dated only when the janitor comes, so one from just before a run would have been undone.

A follower keeps a deleted tenant in its tips until it has heard every worker once more, and has copied or missed each tenant that was created by then. So a deletion reaches the place about one batch later, or after a large new tenant.

**What remains.** [A backup in several parts](parts-lack-renamed-tenant.md) can still lack both names, and so can a run during which one tenant is renamed twice. The restore then names the old copy, and the operator must bring it back.

`TestATenantThatIsRenamedDuringARunIsUnderItsNewName`, `TestATipKeepsARenamedTenantUntilItsForkIsCopied` and `TestARestoreNamesTheTenantsThatMayHaveBeenDeletedAfterItsMoment` show it.
