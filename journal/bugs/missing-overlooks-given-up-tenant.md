# `backup missing` said that everything was restored, though a tenant was left out

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). The restore had been finished with `--without acme`.

**Cause** The command compared the old cluster with the backup's index, and only the new cluster knew what was given up.

**Fix** Each run of a restore first writes those names to the place, and the command lists them as `left-out`. It can't know what a restore by release 0.4.0 gave up.

**Test** `TestTheOldClusterListsWhatWasLeftOutOrHasDiverged`.
