# One tenant that was restored from before an amendment passed for having it

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), as a second path of [the same bug in a cluster's restore](earlier-copy-predates-amended-plan.md). Release 0.4.0 has it too.

**How it showed.** After a rollback and an amendment, `backup restore` from an earlier snapshot brought back the bad version's rows, and the tenant counted the migration.

**Cause.** The restore is an import, whose list of migrations has only their names.

**Fix.** Without `--has`, the command refuses a copy that ran a migration whose SQL differs in the cluster, or that was amended after the copy. It gives the txid from before the migration.

**Cost.** A script that restores a tenant which rightly kept the first version needs `--has`, until the next snapshot. A token without the scope `backup` can't read the cluster's SQL, so it is checked only against the snapshot. A copy that had the migration from a fork or a template isn't refused, nor is `tenant import` of an old export.

**Test.** `TestARestoreOfOneTenantRefusesACopyThatIsOlderThanAnAmendment`.

**Later.** [Marks of versions](../versions.md) have replaced the times, and hold the copies that the command doesn't refuse.
