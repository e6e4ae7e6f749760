# A backup skipped the last commits of a deleted tenant that had gone back

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** After an accepted loss, a tenant made fewer commits than it had lost, and was deleted. The next backup left those out.

**Cause.** It compared txids, which are used again after a loss.

**Fix.** It compares positions in the log.

**Test.** `TestACopyDoesNotCoverAShorterHistoryThatWentAnotherWay`.
