# On S3, one tenant whose head couldn't be read stopped the backup of every tenant

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model). The bucket answered 403 for one head, and the run made no snapshot.

**Cause** One head failed its whole page of the listing.

**Fix** A backup's listing gives that name with no head, and the tenant counts as missed. Other listings still fail, since their callers might take the name for free.

**Test** `TestOnARealServer`, in the part about a head that can't be read.
