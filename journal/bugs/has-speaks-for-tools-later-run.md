# A migration ran twice if another tool ran it after a `--has`

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), by reading. A developer (a model) showed it.

**How it showed.** An operator said with `--has` that a tenant lacked a paused migration. Its old tool then ran that file, and noted it in its table. After `resume`, Paddock ran it again, and 700 cents became 70,000.
So it was if the migration hadn't been rolled out to the tenant.

**Cause.** A `--has` overruled every table until the tenant took its next migration, however late that was. Nothing recorded which rows it had been about.

| Rule | Trouble |
|---|---|
| End the `--has` at the tenant's next write | The row that it overruled would hold the tenant again |
| End it once the table raises no doubt | It misses a tool that finishes a row which was overruled as unfinished |
| **Remember a digest of the tool's rows while the tenant waits** | Chosen. A tenant that takes its migration at once stores nothing more |

**Fix.** The tenant is held if those rows have changed, and now show that migration or have a row that matches none. Dropping the table holds nobody.

**What stays.** The digest needs level 4, since release 0.5.0 would misread it. Until the upgrade is finished, a `--has` means what it meant to that release, and rows from before the finish count as overruled.

**Tests.** `TestAHasOverrulesAToolsTableOnlyAsItWasThen`, `TestAHasKeepsItsFormBeforeLevelFour` and `TestAHasSpeaksForNothingThatComesWhileItsMigrationIsPaused`.
