# The refusal of a deleted tenant's copy gave a `--has` that was refused too

Status: fixed
Area: backups
Severity: refusal

**Found by** an independent tester (a model), in the check of a fix.

**How it showed.** Between two backups one migration was amended, another was added, and a tenant that took that was deleted. `backup restore` advised `--has` with the first, which the import refused.

**Cause.** After an amendment such a copy is set aside with the earlier plan, so that it can't pass as amended. The advice named that plan's last migration.

**Fix.** If the copy has more migrations than its plan, the advice takes the name from the cluster's present plan, provided that the copy's migrations are that plan's.

**Test.** `TestTheRefusalOfADeletedTenantsCopyNamesAMigrationThatItsBackupLacked`.
