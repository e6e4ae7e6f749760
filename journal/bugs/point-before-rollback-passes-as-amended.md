# A fork from between a bad migration and its rollback passes for having the amended one

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model), as a third path of [a bug in backups](backup-restore-passes-old-copy-as-amended.md). Release 0.4.0 has it too.

**How it shows.** After a rollback and an amendment, `tenant fork` or `tenant restore` goes to a commit between the bad migration and the rollback. The content is truly that commit's, but it counts the migration as applied, and nothing says that it ran the first version.

**Cause.** A tenant's progress doesn't say which version of a step it took.

**Fix.** It now does, by [marks](../versions.md), and `roll-back` notes itself in the plan. Content with a version that was rolled back and amended is held as `outdated`. The same mistake was in undeletes, imports of exports, templates, and a tenant that `accept-loss` takes back.
We had thought that a hold would spoil the documented way to undo a rollback. It doesn't, since it begins only with the amendment.

**Cost.** A fork that was mended by hand needs `release --has`. New tenants of a template with the bad version are held. It waits for level 3.

**Tests.** `TestEveryCopyOfAVersionThatWasRolledBackIsHeld`, `TestContentThatATenantItselfHasUndoneIsHeldAfterAnAmendment` and `TestOnlyAVersionThatWasBothRolledBackAndReplacedIsOutdated`.
