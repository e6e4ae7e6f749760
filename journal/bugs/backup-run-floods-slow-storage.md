# A backup run started hundreds of checkpoints at once, and none finished

Status: fixed
Area: backups
Severity: outage

**Found by** an independent tester (a model), in [a fix](waiting-tenants-slow-a-backup-run.md) that no release had.

**How it showed.** With 300 open tenants and 20 Mbit/s to storage, a run missed them all. It had succeeded before that fix.

**Cause.** A tenant that was silent for a second lent its slot to another, on the guess that it waits for its workers. A slow checkpoint looks the same, and each further one made all slower.

**Fix.** No slot is lent, and a tenant has five tries again. A run first asks whether an open tenant has a writer, which takes no slot and no upload. That costs one more call for each open tenant.

**Test.** `TestTenantsThatWaitHoldUpNoOtherInAPass` also counts the checkpoints under way.
