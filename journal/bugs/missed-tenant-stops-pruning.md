# If the day's first run missed a tenant, nothing was pruned that day

Status: fixed
Area: backups
Severity: minor

**Found** by an independent tester (a model), with twelve days of snapshots.

**Cause** Only a day's first snapshot pruned, and only if its run had no error.

**Fix** Any run that saved a snapshot prunes, whenever an earlier day has one too many.

**Test** `TestOneSnapshotIsKeptForEachDayThatHasAny`.
