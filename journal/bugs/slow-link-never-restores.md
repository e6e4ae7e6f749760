# On a slow link, a backup in S3 could never be restored

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model), with a file of 12 MB at 220 kB/s.

**Cause** Each attempt had a fixed time, and began again from the first byte.

**Fix** An attempt ends only when no byte has moved for that time, for uploads too. A transfer that breaks still starts from its first byte.

**Test** `TestASlowDownloadIsNotStartedAgain` and `TestOnlyAStallEndsWorkThatTakesLong`.
