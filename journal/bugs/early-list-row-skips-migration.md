# A tenant with no migration yet could skip one by listing it

Status: fixed
Area: migrations
Severity: loss

**Found by** the developer (a model) who fixed [the same for tenants that have one](own-row-skips-migration.md).

**How it showed.** A tenant's own SQL put `1_cents` into `libsql_migrations`. When that was added as its first migration, it counted as taken, and the amounts stayed.
Likewise, an import into a cluster with no migrations could drop its list, and then took them all again.

**Cause.** Until a tenant has [a first count](../levels.md), its list is the only evidence. It was believed whoever had written it.

**Fix.** The list speaks only for the file that the tenant came from. The first write of the tenant's own SQL logs a digest of the list as it was, in the same record.
A list that has changed since counts nothing. It holds the tenant as `unclear` if it names a pending migration, or if it had rows to lose. An export of it has the row `(perhaps more)` in their place, [if the cluster has migrations](export-empties-own-list.md).

| Rejected | Why |
|---|---|
| A digest taken when a tenant is created | Tenants and templates of earlier releases have none, so all would be held |
| A record of its own | Every new tenant's txids would shift, and a read would write |
| Refusing writes to the table | Dumps of exports couldn't be loaded, and `prisma db push` would fail |

**Cost.** In a cluster with no migrations, a tenant reads its list whenever it wakes until its first write, and its head then has about ten more bytes. A dump that was loaded with its list
needs `release --has`. A row that was written before the upgrade is still believed, since nothing says who wrote it.

**Tests.** `TestARowThatATenantListsBeforeAnyMigrationHoldsIt`, `TestTheListOfAFileCountsUntilTheTenantChangesIt`. `TestAStorageErrorIsNoFailedMigration` now expects the progress from before the migration, where it expected a zero one.
