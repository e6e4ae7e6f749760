# A framework ran a migration again that Paddock had applied

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** The output of `sqlmigrate` was given to `migrate add`, and the application filled the new column. A later `manage.py migrate` rebuilt the table, and emptied that column.

**Cause.** Django goes by `django_migrations`, which only a line in the manual told users to write.

**Fix.** From level 5, a migration fails on a tenant that has the table of Django, Alembic, Active Record or Laravel, unless it changes that table's set of rows, or declares that it is none of the framework's. That also stops the reverse, in which the framework came first. It costs each tenant one more look at its schema for each migration. If no such tenant is open, `add` succeeds, and they are stuck when they wake, as with any migration that fails. `dry-run` shows it beforehand.

Paddock can't write the row itself, since a file's name doesn't say which application's migration it is. Recognising Django's output by its comments would have been a guess, and Active Record's and Laravel's have none.

A tool whose own files Paddock runs, such as Drizzle or goose, had the same bug. Its files can't be expected to write its table. But Paddock can read that table, so it refuses a client's write there once the table lacks a migration that the tenant has. These tools write it before a migration, or in the same transaction. [Later work](tool-with-admin-token-repeats-migration.md) closed most of what that left open, and [replaced the list of frameworks](knex-runs-paddocks-migration-again.md).

**Test.** `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` and `TestAToolRunsNoMigrationAgainThatPaddockHasApplied` in `e2e`.
