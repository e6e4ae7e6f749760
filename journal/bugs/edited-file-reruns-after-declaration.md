# A file that a tool had applied ran again, if it was edited before it was added

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model), who compared [declared migrations](../declared-migrations.md) with the bugs that 0.5.0 had fixed.

**How it showed.** Drizzle ran a file on a tenant, a formatter touched the file, and it was added. The tenant ran it again. 0.5.0 held such a tenant until Paddock's first migration on it, and had the bug from then on.
Once every switch needed `--has`, no tenant was held: the group's `--has` covered one that was a file ahead, and any `--has` made Paddock overlook unmatched rows for good.

**Cause.** A row that matches no migration may be from before the first one, or of the next one under another text or name. Nothing recorded which rows an operator had seen.

| Rule | Trouble |
|---|---|
| Hold for any unmatched row | A fleet that added only its new files is held at every migration |
| Hold for one only before an amended migration | It misses an edit before `add`, and holds that fleet at every amendment |
| Tell old rows by their times and numbers, as 0.5.0 did | That was a guess for each tool, and had five bugs |
| **Remember a digest of the unmatched rows, and hold if it changes** | Chosen. It is a mark of 4 bytes, only on tenants that have a tool's table. 0.5.0 keeps marks that it doesn't know, so it needs no level |

**Fix.** That, and the group's `--has` no longer covers a tenant whose table has matching rows and an unmatched one that isn't from before the first migration.

**Cost.** A tenant on which a tool goes on running files of its own is held at each migration that follows such a run. The manual has always said to stop the tool. Each opening of a tenant with no such mark lists its tables once more.

**What it can't see.** Rows that a table had when Paddock first looked at it are accepted, if Paddock had already migrated that tenant or no row matches. Otherwise the upgrade would hold every fleet with an old table.

**Tests.** `TestAToolsNewRowThatMatchesNoStepHoldsItsTenantOnce`, `TestRowsThatOverrunThePlanNeedAWordForThatVeryTenant` and `TestAToolThatGoesOnAfterTheSwitchMakesNoMigrationRunTwice`.
