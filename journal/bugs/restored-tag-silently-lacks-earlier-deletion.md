# After a restore from a continuous backup, a month's tag silently lacks a deleted tenant

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). A tenant was deleted, and its group was later tagged at an earlier time. In a cluster restored before the next hourly snapshot, a query at the tag exited with 0 without that tenant.

**Cause.** The record was seconds old, and the index of deleted tenants an hour. Nothing said which tags that index had been made for.

**Fix.** The follower keeps that index within seconds, and the restore brings its tenants back. The index names the tags that the record had before its listing. A query across any other tag of an earlier time fails after its last row.

`TestARestoredClusterHasItsDeletedTenantsTags` and `TestARestoredTagThatItsDeletedTenantsWereNotListedForSaysSo` show it.
