# One unreadable record of a deleted tenant blocked every rollback

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model), by reading.

**How it showed.** The list of a migration's takers failed, in every group.

**Cause.** The fix that had a rollback name deleted tenants treated a bad record as a failed listing.

**Fix.** Such a record is logged and passed over. No undelete can read it either.

**Tests.** `TestAnUnreadableRecordDoesNotStopAListOfDeletedTenants`.
