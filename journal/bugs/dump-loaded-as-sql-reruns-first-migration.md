# A tenant that was loaded with SQL took first migrations that it had already

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading.

**How it showed.** A first `add` with no `--has` turned its 700 cents into 70,000, unless it had a table like a tool's list. So it did for an import from before level 3.

**Cause.** Its progress is the same as that of a tenant which made its own tables, and lacks the migrations. Paddock took it for one.

**Fix.** Every tenant with tables is in doubt, unless it is a template's, or the first migration would fail on a database that has it. So `add` stores nothing until the operator gives `--has` or `--hold`. An amendment that lets a failed first migration pass, as with `IF NOT EXISTS`, raises the same doubt. See [first migrations](../first-migrations.md).

**Cost.** Some first deploys that 0.4.0 allowed now need `--has none`, once for each group. A dozen of our own tests did.

**What failed before.** Doubting only tables that no write has made held what an undelete makes of a template's unused tenant, and missed dumps.
A tenant that an unknown tool migrates after the operator has said `--has none` for it still takes the migration, as one does that is changed by hand at any later time. Its writes look like any others.

**Tests.** `TestATenantThatWasLoadedWithSQLTakesNoFirstMigrationUnasked`, `TestAFirstStepIsTrustedOnlyIfItFailsTheSecondTime`, `TestAnAmendmentThatLetsTheFirstStepRepeatHoldsTenantsWithTables`.
