# Knex ran a migration again that Paddock had applied

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), before the release.

**How it showed.** A migration to cents was given to Paddock as SQL, and `knex migrate:latest` then ran its original. So would Kysely, Sequelize and TypeORM have.

**Cause.** [The guard](django-runs-paddocks-migration-again.md) knew four frameworks, and let every other pass.

**Fix.** The guard knows the lists of over 40 frameworks, by their names and columns. An empty one counts too. At first it took any table that looked like a list, which [stopped correct applications](ordinary-table-stops-migrations-and-writes.md).

A list with a name of the user's choice, and only a column `name`, still passes for an ordinary table. Nothing could tell it from one. Refusing all changes of schema by clients once a tenant has migrations would have been closed altogether, but it breaks correct programs, and misses a migration that only changes rows.

**Test.** `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` in `e2e`.
