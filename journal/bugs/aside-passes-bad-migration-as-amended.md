# A deleted tenant's copy passed a bad migration off as the amended one

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), with plain use. No release had it.

**How it showed.** Between two snapshots a tenant ran a bad migration and was deleted, and the migration was amended. A restore of its copy gave the bad rows, with no refusal.

**Cause.** An aside had the cluster record of the snapshot before it, since a tenant's group may be deleted with it. That record lacked the migration.

**Fix.** It has the present record, unless that has lost the tenant's group or some of its migrations. That costs one more call to the cluster.

**Test.** `TestADeletedTenantsCopyKnowsOfAllThatHappenedSinceTheLastSnapshot`.
