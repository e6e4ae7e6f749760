# A restored cluster and its backups lack a deleted tenant's ten-year tag

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). After `restore-cluster`, the tag got 404 and the new place lacked it, while the guide allowed deleting the old place.

**Cause.** The restore copied only live tenants.

**Fix.** A name in a backup now comes with its deleted tenants. Their records are made before the name's head, so no reader or creation can miss them, and their files are copied like any others. Each worker has their index in memory meanwhile. The new cluster must be at level 5.

`TestARestoredClusterHasItsDeletedTenantsTags` shows it.
