# A restore of the cluster brought back a deleted tenant that its run had missed

Status: fixed
Area: backups
Severity: wrong

**Found by** a developer (a model), as a cost of [another fix](failed-fetch-drops-deleted-tenants-last-commits.md).

**How it showed.** A run couldn't read a deleted tenant's last commits, and its snapshot still had that tenant. If the name had a new tenant already, the snapshot was right, but no later run fetched those commits.

**Cause.** The only reminder to try again was the tenant's earlier copy, which stayed in the snapshot under its name, like a live tenant's.

**Fix.** The copy is set aside at once. Snapshots and tips list the last commits as owed, by name and id, and each run or follower tries again until a second aside has them, or the cluster no longer keeps the tenant.
We thought of keeping the copy under a mark that hides it. Release 0.4.0 would have ignored the mark, and a namesake would still have had no room.

**Cost.** Such a tenant has two asides, of which the later has all. A run by 0.4.0 forgets what is owed. The error no longer advises a purge, since that would erase a namesake too.

**Tests.** `TestADeletedTenantIsMissedUntilItsLastCommitsCanBeRead` and `TestADeletedTenantsLastCommitsAreOwedAfterAPruneButNotAfterAPurge`.
