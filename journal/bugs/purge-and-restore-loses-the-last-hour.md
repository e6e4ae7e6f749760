# Beside a continuous backup, purging a tenant and restoring it lost up to an hour

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). It followed the runbook. One tenant came back as of the hourly snapshot, and a younger one was in none.

**Cause** The follower removed the name within a round, and readers could choose only snapshots and the newest tips.

**Fix** The last copy is set aside, as [the decision](../backup-keeps-what-it-had.md) describes, and the refusal names its id. Falling back on it unasked was rejected, since programs rely on that refusal.

**Test** `TestARefusalNamesTheOneAsideOfAMassDeletion` and `TestTheRunbookLosesNothingThatAContinuousBackupHad`.
