# A lagging copy passed as amended, after a rollback by hand

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), in the check of a fix.

**How it showed.** One part of a backup was down during `tenant restore` and `migrate amend`. `backup restore` then brought back the bad rows, with no refusal.

**Cause.** We had removed the comparison of times, and [marks](../versions.md) hold a tenant only after `roll-back`.

**What we tried.** The command refused any copy whose marks showed an earlier version. But that refused every tenant that had rightly kept one, even from a fresh backup, and `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle` failed. So we undid it.

**Fix.** The command refuses such a copy only if it is older than the migration's last change, whose time the plan already has.

**Cost.** A pause or a resume is a change too, so a lagging copy that rightly kept an earlier version may need `--has`.

**Test.** `TestABackupsCopyOfAnEarlierVersionIsRefusedOnlyIfItPredatesTheAmendment`.
