# restore-cluster reported success and restored nothing, where the tenants had been deleted

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model), after purging three tenants.

**Cause** The test for a new cluster didn't see tombstones, and each tombstone then passed for an earlier try's work.

**Fix** It refuses the snapshot's own storage, and any that has had a tenant, before it changes the keys. A tombstone that a mere request left counts as nothing, and no longer swallows that name's files.

**Test** `TestAClusterThatHasHadATenantTakesNoWholeBackup`.
