# A purge leaves a tenant's value on the stores, in a migration's error

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model).

A migration failed with an error that quoted an account number. The tenant was deleted and purged, and 90 s later every store's index still had the number.

**Cause** The error is part of the tenant's settings. Those stayed in its tombstone and in its ended record. Pebble also keeps replaced values in its tables, and in old logs that it means to reuse.

**Fix** The janitor drops the settings from the tombstone, and from level 3 leaves only a digest in an ended record. It can't leave nothing there: a late `Keep` must still tell a purged deletion from one of a lost history.
A store lists each name that loses its settings. Every 20 s, if any are listed, it replaces Pebble's logs and compacts those keys. That costs seven flushes a round, and a compaction for each name.

Masking the error was rejected, since operators need it to find the row. So was turning off the reuse of logs, which would cost every claim's fsync.

What was swept before level 3 may keep its settings, as does the record of a tenant whose visits ended before then. A store that has given the name's slot to another group keeps old heads until Pebble compacts them.
A worker's printed log has the error too, and is the operator's to expire.

**Test** `TestAPurgeLeavesNoSettingsInAnyHead` and `TestADeletedTenantsSettingsLeaveTheIndex`.
