# Migrations that Play had applied ran again

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** The manual said that Play's table is read. An import with `play_evolutions` ran the whole folder again.

**Cause.** The same as for [any unknown table](unread-tools-table-reruns-migrations.md): Paddock knew Play's files, and not its table.

**Fix.** The same rule. Reading one more table would have left the next tool's. The reference now lists the tables that are read. See [first migrations](../first-migrations.md).

**Tests.** `TestNoOriginMakesAMigrationRunTwiceOrNever`, `TestADatabaseFromElsewhereTakesTheFirstStepOnlyIfItIsKnownToLackIt`.
