# For up to an hour, a continuous backup has no state with a deleted tenant's group tag

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). A group's tag was sealed for a deleted tenant. With a lag of two seconds, no state of the place had it until the next hourly snapshot.

**Cause.** Only snapshots copied the deleted tenants that are kept.

**Fix.** From level 5, the first part of a continuous backup lists them every 5 s, or ten times as long as a listing takes, and its tips carry the index. The lag still doesn't count them.

`TestARestoredClusterHasItsDeletedTenantsTags` shows it.
