# An ordinary table passed for a framework's list, and its tenant's writes stopped

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model), before the release.

**How it showed.** A table of invoices had a column `version_num`. Every later migration failed for adding no row to it, and the error advised dropping it. So it went with `immigration_fees`. A correct record was refused too, for Liquibase's second changeset of one file, and for `WITH ... INSERT`.

**Cause.** [The guard](knex-runs-paddocks-migration-again.md) matched parts of names and of SQL, and guessed a row's key from its columns' names.

**Fix.** `migrationfile.Frameworks` has each real list's default name, columns and key, and nothing else counts. Six lists, whose columns no ordinary table has, count under any name. The cost is that [other lists](renamed-list-repeats-migration.md) aren't guarded, even with `migrat` in their names. A developer (a model) wrote most rows from its knowledge of those frameworks, and another [checked each](../framework-lists.md).

**Test.** `TestOnlyAFrameworksOwnTableNeedsARecord` and `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` in `e2e`.
