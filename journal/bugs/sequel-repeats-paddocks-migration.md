# Sequel ran a migration again that Paddock had applied

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), before the release. 0.6.0 has it too.

**How it showed.** `migrate add` and Sequel's migrator both succeeded, and five dollars were 50,000 cents.

**Cause.** The guard went by parts of names, and `schema_info` had none of them. Nor had FluentMigrator's `VersionInfo`.

**Fix.** Both are in [the table of lists](ordinary-table-stops-migrations-and-writes.md). Sequel's is one number, so a migration must raise it. One `UPDATE` that raises it by two can't show that Sequel has run the first of those, so give each its own.

**Test.** `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` in `e2e`.
