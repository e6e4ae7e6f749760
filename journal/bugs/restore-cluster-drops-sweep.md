# `restore-cluster` ends the snapshot's sweep of migrations before its tenants are there

Status: fixed
Area: migrations
Severity: minor

An independent tester (a model) suspected it from the code, and a developer (a model) showed it on real processes.

**Promise** A sweep "runs in the cluster, outlasts its worker, and ends by itself" (docs/tenants/migrations.md), and a restore brings back "everything in the snapshot" (docs/operating/backups.md).

**Steps** Back up a cluster while a sweep has cold tenants left. Restore it, so that they appear a few seconds after the restore began. The sweep has ended, and they stay behind until each is opened. No data is lost.

**Cause** The restore adopts the migrations first. The sweeper (internal/worker/tenant/migrate/sweep.go) passes over the few tenants that are there, and counts that as all.

**Fix** No sweep runs until the restore has finished. So a sweep that is asked for during one waits too.

**Test** `TestASweepOfMigrationsGoesOnAfterARestore`. Without the fix, its last tenant is still behind after a minute.
