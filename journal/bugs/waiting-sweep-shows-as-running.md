# `migrate status` claims a sweep while a restore is unfinished

Status: fixed
Area: operations
Severity: wrong

**Found** by an independent tester (a model), in [a trial of restores that are cut short](../trials/storage.md#moves-of-slots-and-restores-that-are-cut-short).

**How it shows** A `restore-cluster` has failed or was interrupted. `migrate sweep` succeeds, and `migrate status` says "A sweep is waking up to 50 cold tenants a second", but no tenant is woken. Each still migrates before its next request.

**Cause** `Fleet.sweep` waits while the cluster record notes a restore, since a pass would miss the tenants that have yet to appear. The status reports only the rate that was asked for. By the code, only finishing the restore ends the wait, and that needs the snapshot.

**The same mistake** A paused migration also holds the sweep, and the status also said that it was waking tenants.

**Fix** One function, `sweepWaits`, says why a sweep waits. The sweep goes by it, and the status gives it as `sweep_waits`. A worker of 0.2.0 leaves that out, and the command then prints what it used to.

**Test** `TestASweepThatWaitsSaysWhy` in `e2e`, which fails without the fix.
