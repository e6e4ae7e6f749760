# After a failover in a migration, Eloquent's connection kept foreign keys off

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). No release had that helper.

**Cause** The manual's helper commits a migration's transaction before a `PRAGMA foreign_keys`. That commit failed, so the `ON` was never sent.

**Fix** The helper turns keys on after any migration that fails, which [the library makes sure of](with-tenant-pools-connection-with-keys-off.md).

**Test** `TestAMigrationLeavesKeysOnAfterAFaultAtEachRequest`.
