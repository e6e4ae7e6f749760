# After an outage in a migration, `with_tenant` pooled a connection whose foreign keys were off

Status: fixed
Area: clients
Severity: wrong

**Found** by an independent tester (a model). Later requests left orphans. No release had it, since 0.6.0 dropped that connection.

**Cause** Active Record restores `defer_foreign_keys` and then `foreign_keys`. The first failed, so it never sent the second.

**Fix** In the library, neither fails for want of a server. Like a `ROLLBACK`, the `ON` reaches the server before any later statement does. To end the connection would have left [its note](../keys-off.md), and so the tenant's cascades refused.

**Test** `TestAMigrationLeavesKeysOnAfterAFaultAtEachRequest`.
