# A lagging copy passed as amended, after a rollback by hand

Status: open
Area: backups
Severity: wrong

**Found by** an independent tester (a model), in the check of a fix.

**How it showed.** One part of a backup was down during `tenant restore` and `migrate amend`. `backup restore` then brought back the bad rows, with no refusal.

**Cause.** We had removed the comparison of times, and [marks](../versions.md) hold a tenant only after `roll-back`.

**What we tried.** The command refused any copy whose marks showed an earlier version. But that refused every tenant that had rightly kept one, even from a fresh backup, and `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle` failed. So we undid it, and such a copy passes, as in 0.4.0.

**What is left.** The refusal could apply only to a copy that was taken before the amendment, as the removed comparison of times did. We haven't tried that with marks.

**Test.** The case of this name in `openbugs`.
