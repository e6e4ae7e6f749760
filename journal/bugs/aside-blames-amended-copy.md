# A deleted tenant's copy was refused for a version that it didn't have

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** A tenant took an amended migration, and was deleted before the next backup. `backup restore` said that it had the bad version, and advised a txid that dropped good commits.

**Cause.** After an amendment, every copy that was set aside got the earlier plan.

**Fix.** A copy whose marks show the amended version gets the present plan.

**Test.** `TestADeletedTenantsCopyThatTookAnAmendmentIsRestored`.
