# Migrations ran again if their tool's table had an unknown name

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** Files from goose with `-table`, and from D1, were imported, and then their folders were added. 700 cents became 70,000.

**Cause.** An import into a group with no migrations was like a new tenant, and finding no known table counted as having no migration.

**Fix.** Such an import is marked, and takes the first migration only if its list or an operator says that it lacks it. `add` refuses until `--has` or `--hold` settles that. See [first migrations](../first-migrations.md).

**Tests.** `TestNoOriginMakesAMigrationRunTwiceOrNever`, `TestADatabaseFromElsewhereTakesTheFirstStepOnlyIfItIsKnownToLackIt`.

**That fix was wrong in four ways.** It [covered tenants that nobody meant](has-skips-migration-of-unnamed-tenant.md), [trusted an incomplete look](first-add-reruns-on-tenant-it-did-not-see.md), [ignored `--has`](has-is-ignored-for-import-before-finish.md) for some, and [refused sound deploys](old-command-cannot-add-golang-migrate-folder.md).
