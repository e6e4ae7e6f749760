# The status reported a stopped follower for good, although its advice had been followed

Status: fixed
Area: backups
Severity: minor

**Found** by an independent tester (a model). The first run without `--follow` missed a tenant, and the place was then pruned.

**Cause** A run ended the lag only if the place still had a follower's claims, which the prune had deleted.

**Fix** From level 3, each good run without a follower ends the lag of its own place.

**Test** `TestTheRunbookLosesNothingThatAContinuousBackupHad`.
