# A deleted tenant's copy refused every time since the snapshot before

Status: fixed
Area: backups
Severity: refusal

**Found by** an independent tester (a model), with plain use. No release had it.

**How it showed.** `--at-time` was refused for a point that `--at-txid` could restore.

**Cause.** An aside had the time of the snapshot before it, though it has the tenant's last commits.

**Fix.** It has the time at which it was made.

**Test.** `TestADeletedTenantsCopyKnowsOfAllThatHappenedSinceTheLastSnapshot`.
