# Umzug and Doctrine 2 could run a migration of Paddock's again, with their default tables

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model) who [checked another's table of frameworks](../framework-lists.md), before the release.

**How it showed.** With Sequelize's setting `underscored`, a migration with no record was accepted. Umzug then ran it again, and 700 cents became 70,000. A migration with no record also passed beside a table like Doctrine 2's.

**Cause.** That setting turns `SequelizeMeta` into `sequelize_meta`. Doctrine 1 and 2 use `migration_versions` only in Symfony, and otherwise Doctrine 3's name with fewer columns.

**Fix.** Both have rows in `migrationfile.Frameworks`.

**Test.** `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` in `e2e`.
