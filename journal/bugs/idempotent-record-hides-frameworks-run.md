# A record that skipped existing rows hid that the framework had run the migration

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), before the release.

**How it showed.** One file stood for two of Django's migrations, and inserted their rows `WHERE name NOT IN` the table. Django had run the first, so its change was made twice. Deleting Alembic's row and inserting it again passed too.

**Cause.** The guard compared the new rows with those that the statement had changed, and a filter lowers both. It knew `OR IGNORE` and `DO NOTHING` by their words. And it forgot the rows that an earlier statement had deleted.

**Fix.** It counts the rows that an `INSERT` would add to an empty table, by running its query with an empty stand-in. So many must be new, among all that the table has had during the migration. `OR IGNORE` is now accepted where it skips nothing. Running the statement twice in a savepoint would need no parsing, but a conflict there could end the transaction.

A filter that reads the table through a view, or through a copy, still hides a row, as does one in a statement that reads its `rowid`. And the ids of Alembic have no order, so an `UPDATE` with no `WHERE` passes on a tenant that is further on. The guard is against forgetting, and can't tell what such SQL means.

**Test.** `TestAMigrationRepeatsNoneOfSeveralThatItsFrameworkHasRun` in `e2e`.
