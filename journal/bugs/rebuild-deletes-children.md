# A table rebuild in a migration deleted the rows of child tables

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model), with files as drizzle-kit and dbmate write them. `migrate add` exited 0, and none of three `lines` was left after `invoices` had been rebuilt.

**Cause** Migrations ran with foreign keys on, where `DROP TABLE` first deletes every row, and that cascades. Those tools run their files with them off. drizzle-kit even writes `PRAGMA foreign_keys=ON` after its first rebuild, which does nothing inside its own transaction.

**Fix** A table that others refer to is dropped with foreign keys off (`alter.Drops`). The database's orphans are noted first, in a temporary table, and a new one at the end fails the migration. Rejected:

- Foreign keys off for the whole migration. Plans that exist count on `DELETE` cascading, and new tenants replay them.
- Comparing counts of orphans. A migration can mend one and make another.
- Checking only the dropped table's keys, to spare a 5 GB tenant two scans. That was the first fix, and it [hid other broken keys](rebuild-cancels-deferred-violation.md).

It costs two scans of each child table. An old orphan is known by its tables, columns and value, so a migration that renames those and drops a parent is blamed for it, and fails with nothing changed. A migration that counted on a drop's cascade now fails.

**Test** `TestAMigrationsRebuildKeepsTheRowsThatReferToIt` and `TestAMigrationFailsIfADropLeavesOrphans`, in `internal/worker/engine`.
