# A run beside a continuous backup missed a tenant that had just been mended

Status: fixed
Area: backups
Severity: refusal

**Found by** a developer (a model), who followed the runbook for an old copy of storage.

**How it showed.** Two tenants that storage had lost were restored and created, as the log advised. The next `backup run` failed, and said that it lacked both. By reading, the same could follow an accepted loss, when the runbook would then find nothing set aside.

**Cause.** A follower rests for up to 30 s between its tries at a missed tenant, and a snapshot didn't wait for those.

**Fix.** A snapshot waits for one fresh try at each missed tenant whose head has changed since the last snapshot was asked for.

**Rejected.** If such a tenant no longer counted as missed, it would set the whole backup's time back. If every change started a wait, one damaged tenant could stop all snapshots.

**Tests.** `TestASnapshotWaitsForOneMoreTryAtAMissedTenantThatHasChanged` and `TestTheRunbookForAnOldCopyOfStorage`.
