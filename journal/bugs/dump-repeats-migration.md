# A copy that was made with the shell's `.dump` took a migration twice

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), in 0.6.0.

**How it showed.** It tried a migration on a branch, dumped that, imported the dump and added the migration. 700 cents became 70,000.

**Cause.** An export has its list of migrations mended to say what the tenant's count does. The shell printed the stored list, and the import believed that just as well. So it did for any other program's dump of a tenant.

**Fix.** One function, `listOfCopy`, decides the list of every copy. The shell asks for it with a PRAGMA, in the transaction that reads the rows, so a tenant's own token will do and the past works too. A dump that doesn't vouch for its list is refused without `--has`, which covers the `sqlite3` program on the library, and 0.6.0's dumps. The cost is that a dump of an export needs `--has` as well, since nothing tells it from those. The shell can't dump a tenant whose writer still runs 0.6.0.

Adding `(perhaps more)` to every dump would have been less code. But a tenant that has all migrations is held only when the next one comes, so each import would have stopped taking writes at some later deployment.

**Test.** `TestEveryWayOutOfATenantListsTheSameMigrations` and `TestOnlyADumpThatVouchesForItsMigrationsIsTakenAtItsWord` in `e2e`.
