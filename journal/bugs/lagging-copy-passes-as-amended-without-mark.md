# A lagging copy passed as amended, after a rollback by hand

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), in the check of a fix.

**How it showed.** One part of a backup was down during `tenant restore` and `migrate amend`. `backup restore` then brought back the bad rows, with no refusal.

**Cause.** We had removed the comparison of times, and [marks](../versions.md) hold a tenant only after `roll-back`.

**Fix.** The command refuses any copy whose marks show that it ran an earlier version. So a tenant that rightly kept one always needs `--has`. An amendment from below level 3 leaves no mark, and such a copy still passes, as in 0.4.0.

**Test.** `TestABackupsCopyOfAnEarlierVersionIsRefusedUnderTheAmendedPlan`.
