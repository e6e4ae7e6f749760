# After storage had gone back, a migration that it lacked converted the application's new writes

Status: fixed
Area: migrations
Severity: loss

**Found by** a reviewer (a model), who doubted that this limit in the guarantees was one.

**How it showed.** A cluster was restored from a backup that lacked the migration to cents. The application wrote 500 cents. The migration was added again, and made them 50,000.

**Cause.** Until `migrate confirm`, only the tenants that were due a migration refused SQL. A lost migration is due on nobody. And it could be added only after the confirmation, which left a second gap.

**Fix.** After `restore-cluster` or an accepted loss of storage, every tenant of a group that has migrations refuses its application's writes until the confirmation. Migrations can be added and resumed before it, so a tenant takes them before its first write. The cost is that such a recovery now needs `migrate confirm` before any write, even if storage lost no migration. Workers of 0.6.0 don't wait. A loss that a store's flag has accepted is known only to the stores, so each worker asks them once before its first tenant opens, for at most a second.

Two cases remain. If workers have only lost their marks, nothing shows that storage went back, and stopping all writes would turn a restart on empty disks into an outage that needs a person. The runbook has `accept-loss --all` before applications come in, which makes it known. And a group that has lost all its migrations can't be told from one that never had any. Its first `add` asks what its tenants have.

**Test.** `TestAMigrationThatTheBackupLacksConvertsNoNewWrite` in `e2e`.
