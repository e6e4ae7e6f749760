# `migrate status` claims a sweep while a restore is unfinished

Status: open

**Found** by an independent tester (a model), in [a trial of restores that are cut short](../leads/moves-of-slots-and-restores.md).

**How it shows** A `restore-cluster` has failed or was interrupted. `migrate sweep` succeeds, and `migrate status` says "A sweep is waking up to 50 cold tenants a second", but no tenant is woken. Each still migrates before its next request.

**Cause** `Fleet.sweep` waits while the cluster record notes a restore, since a pass would miss the tenants that have yet to appear. The status reports only the rate that was asked for. By the code, only finishing the restore ends the wait, and that needs the snapshot.

**Not fixed** No fix was tried, for lack of time. The status would have to carry the reason for the wait.

**Case** `openbugs/cases/waiting_sweep_shows_as_running.py`.
