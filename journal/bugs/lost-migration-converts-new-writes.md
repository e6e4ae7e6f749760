# After storage had gone back, a migration that it lacked converted the application's new writes

Status: fixed
Area: migrations
Severity: loss

**Found by** a reviewer (a model), who doubted that this limit in the guarantees was one.

**How it showed.** A cluster was restored from a backup that lacked the migration to cents. The application wrote 500 cents. The migration was added again, and made them 50,000.

**Cause.** Until `migrate confirm`, only the tenants that were due a migration refused SQL. A lost migration is due on nobody. And it could be added only after the confirmation, which left a second gap.

**Fix.** After `restore-cluster` or an accepted loss of storage, every tenant of a group that has migrations refuses its application's writes until the confirmation. Migrations can be added and resumed before it, so a tenant takes them before its first write. The cost is that such a recovery now needs `migrate confirm` before any write, even if storage lost no migration. Workers of 0.6.0 don't wait. A loss that a store's flag has accepted is known only to the stores, so each worker asks them once before its first tenant opens, for at most a second.

At first this spared a cluster whose workers had only lost their marks, since nothing then shows that storage went back. But nothing rules it out either, and the runbook for an old copy deletes those marks. So that now stops writes too, and a worker with no mark opens no tenant of a cluster with migrations until it has asked the others. The cost is that starting most workers on empty disks needs `migrate confirm`. Only [a doubt from before the upgrade](upgrade-stops-writes-of-long-unconfirmed-cluster.md) is spared.

One case remains: a group that has lost all its migrations can't be told from one that never had any. Its first `add` asks what its tenants have.

**Test.** `TestAMigrationThatTheBackupLacksConvertsNoNewWrite` and `TestAnOldCopyOfStorageGivesNoMigrationUntilItIsConfirmed` in `e2e`.
