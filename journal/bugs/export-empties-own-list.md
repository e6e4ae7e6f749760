# Exports and backups drop the rows of a tenant's own `libsql_migrations`, in a cluster that has no migrations

Status: fixed
Area: imports
Severity: loss

Found by an independent tester (a model), who was trying to break [the pin of that list](early-list-row-skips-migration.md).

**Promise** An export is one commit of the tenant, and a restore from a backup brings back what was backed up. The migrations' manual lets a file's list follow
the tenant's count, but here no migration was ever added.

**Steps** Add no migration. In a new tenant, run:

```sql
CREATE TABLE libsql_migrations(name TEXT PRIMARY KEY, applied_at TEXT NOT NULL, checksum TEXT);
INSERT INTO libsql_migrations VALUES ('1_tables', '2026-01-01', 'ab'), ('2_cents', '2026-02-01', 'cd');
```

`tenant export`, `backup export`, and `backup restore` after a purge all give a table with the one row `(perhaps more)` and no column `checksum`. Each exits 0, with no warning.
The tenant and a fork of it have both rows. Two runs of two. An application that keeps its own migrations in that table would run them all again after a restore.
By reading, a list that a dump has loaded goes the same way, and so does an imported list to which SQL has added a row.

**Control** Under another name the table is whole. 0.2.0 and 677cc5f keep the rows, so this is new.

**Cause** Every tenant's first write now sets a pin, so `Matters` in internal/worker/tenant/migrate/list.go is true with no plan at all. `Mend` finds the list `altered`, which makes `mayList` false,
and `rewriteList` keeps only the plan's names, of which there are none.

**A right result** The rows and columns stay. The row `(perhaps more)` would hold an import without deleting the others.

**Fix** With no migrations in the cluster, an export leaves that table alone. Even the one row would alter an application's own table, and might break its constraints.
So such a file is then a file like any other: whoever imports it vouches for its list.

**Test** `TestARowThatATenantListsBeforeAnyMigrationHoldsIt`, which now expects the hold of an export that is made once the cluster has a migration.
