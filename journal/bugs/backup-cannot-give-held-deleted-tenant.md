# No command gives a held, deleted tenant from a backup

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model). The snapshot had the tenant for its hold, but `backup export` said that it didn't. Only the restore of the whole cluster reached it.

**Cause.** A name without a tag was looked up only among the live tenants.

**Fix.** `backup export` and `backup restore` take `--id`, and the refusal lists the ids. The bare name still means only the live tenant, so that no script takes a deleted one for it.

`TestABackupKeepsAndGivesAllCommitsOfAHeldTenantThatWasDeleted` shows it.
