# The shell loads an old dump into a migrated tenant, if any other statement follows it

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), who was trying to break [the shell's refusal of such dumps](dump-into-cluster-with-migrations.md).

**The promise.** "A dump with tables is refused if the tenant has taken migrations, which its rows may lack."

**Steps.**

1. Add two migrations: a table `entries`, and one that multiplies its amounts by 100. Create a tenant.
2. Give the shell `sqlite3`'s dump of a database from before the second, with an amount of 5. It has `CREATE TABLE IF NOT EXISTS "entries"`, since the name was quoted.
   After its `COMMIT;` comes `PRAGMA user_version=1;`, which `.dump` leaves out and people add.

The shell exits 0, and the amount stays 5 in a tenant that counts cents.

**Control.** Without the last line it is refused.

**Cause.** `beginDump` in internal/clients/shell returns before `refuseIfMigrated` as soon as one of the first 500 statements isn't a dump's, even one behind its `COMMIT`.

**Fix.** The shell also judges the part before such a statement, if that has a row as dumps spell them. [The writer now refuses dumps too](dump-as-sql-misses-migrations.md), whatever comes before or after them.

**Tests.** `TestMigrationsNeverDamageBooks/a_dump`, `TestNoClientLoadsADumpIntoATenantThatHasTakenMigrations`.
