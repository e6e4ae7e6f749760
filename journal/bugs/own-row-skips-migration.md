# A tenant that listed a future migration never took it

Status: fixed
Area: migrations
Severity: loss

**Found by** a reviewer of the code (a model), who then ran it.

**How it showed.** After an INSERT into `libsql_migrations`, the migration counted as applied and the amounts stayed.

**Cause.** Any row could raise the count at any time.

**Fix.** Once the list has given a first count, it is only written. A row from before the tenant has any migration was [another bug](early-list-row-skips-migration.md). See [the count of migrations](../levels.md).

**Tests.** `TestEachMigrationIsTakenOnceThroughTheWholeLifeCycle`, `TestWhatATenantDoesNext`.
