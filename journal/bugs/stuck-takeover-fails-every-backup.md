# One stuck takeover failed the backup of every tenant

Status: fixed
Area: backups
Severity: outage

**Found by** an independent tester (a model), by reading.

**How it showed.** If only one store had an open tenant's latest head, and its takeover was stuck, a run made no snapshot.

**Cause.** That head failed its whole page of the listing.

**Fix.** A backup's listing gives that name with no head, so only that tenant is missed.

**Test.** `TestAStuckTakeoverHidesNoOtherTenantFromABackup`.
