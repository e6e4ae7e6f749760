# If runs were further apart than the retention, a tenant that had gone back wasn't set aside

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Storage went back to an old copy, and the tenant went on writing. The next run set nothing aside, and a prune erased the only snapshot with the lost rows.

**Cause.** Whether a copy continues another shows in the tenant's history. If that had expired, a run assumed that it did, to save setting aside every busy tenant.

**Fix.** That exception is gone: a copy in doubt is set aside. With a retention shorter than the time between runs, each run's copy of a busy tenant now stays for the kept days.

**Test.** `TestACopyIsSetAsideIfTheHistoryThatWouldTellHasExpired`.
