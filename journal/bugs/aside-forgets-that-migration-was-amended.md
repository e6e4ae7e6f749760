# A deleted tenant's copy forgot that its migration had been amended

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), in [another fix](aside-passes-bad-migration-as-amended.md). No release had it.

**How it showed.** After a rollback by hand, or below level 3, a restore of the copy gave the bad rows, with no refusal.

**Cause.** The aside had the present record, and so the amended SQL.

**Fix.** It keeps the earlier record if any of that one's migrations has changed since.

**Test.** `TestADeletedTenantsCopyIsRefusedAfterARollbackByHand`.
