# A dump that was loaded into a migrated tenant never took the migrations that it lacked

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** A dump with the first of two migrations loaded with exit 0. Its amounts stayed in dollars, and both counted as taken.

**Cause.** A new tenant takes every migration before its first SQL, and `sqlite3` writes `CREATE TABLE IF NOT EXISTS` for quoted names.

**Fix.** The shell refuses a dump of `sqlite3` or D1 that creates tables, if the tenant lists migrations, and says to import a file. A dump of rows alone still loads. Dumps from other clients are [another bug](dump-as-sql-misses-migrations.md).

**Tests.** `TestMigrationsNeverDamageBooks/a_dump`.
