# An open tenant reran migrations that its tool's baseline covered

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** With Atlas's baseline at the third file, a cold tenant was held, and an open one ran the first two again.

**Cause.** `add` stored one file at a time, so an open tenant was judged against a part of the folder, which its table didn't match.

**Fix.** One call stores the whole folder in one revision. If migrations are still posted one by one, the first is refused while the tenant can't be placed. See [first migrations](../first-migrations.md).

**Tests.** `TestNoOriginMakesAMigrationRunTwiceOrNever`, `TestADatabaseFromElsewhereTakesTheFirstStepOnlyIfItIsKnownToLackIt`. `TestAFolderIsAddedWholeOrNotAtAll`.
