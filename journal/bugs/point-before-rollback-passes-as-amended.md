# A fork from between a bad migration and its rollback passes for having the amended one

Status: open
Area: migrations
Severity: wrong

**Found by** an independent tester (a model), as a third path of [a bug in backups](backup-restore-passes-old-copy-as-amended.md). Release 0.4.0 has it too.

**How it shows.** After a rollback and an amendment, `tenant fork` or `tenant restore` goes to a commit between the bad migration and the rollback. The content is truly that commit's, but it counts the migration as applied, and nothing says that it ran the first version.

**Cause.** A tenant's progress doesn't say which version of a step it took.

**What is fixed.** `backup restore` did the same, and now refuses such a point. `TestARestoreOfOneTenantRefusesACopyThatIsOlderThanAnAmendment` shows that.

**Why it is open.** No fix was tried for forks and restores. `Plan.Rewound` could hold such content, but a restore to that point is also the documented way to undo a rollback.

**Test.** Its case in `openbugs`.
