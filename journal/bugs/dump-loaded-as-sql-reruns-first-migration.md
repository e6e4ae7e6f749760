# A tenant that was loaded with SQL takes first migrations that it has already

Status: fixed
Area: migrations
Severity: loss

**Found by** a developer (a model), by reading.

**How it shows.** A first `add` with no `--has` turns its 700 cents into 70,000. The tenant must have been filled with SQL that Paddock didn't see as a dump, or be an import from before level 3 that has 17 digits in its floats, and has been written since. The first migration must be one that needs the tables, and doesn't create them.

**Cause.** Its requests and its content are the same as those of a tenant which made its own tables, and lacks the migrations. What a client has done by hand in plain SQL is invisible, for a first migration as for any later one.

**What 0.5.0 did.** `add` now refuses for a tenant whose first write was a dump. If the first migration could run twice, it also refuses for one that has a table which that migration creates, or tables that no write has made. An amendment that lets a failed first migration pass, as with `IF NOT EXISTS`, raises the same doubt. See [first migrations](../first-migrations.md). A fork or an undelete of a template's unused tenant may be doubted needlessly.

Two more signs came later. The dumps of Python and DB Browser have no PRAGMA, but are known by how they spell a row in a tenant's first commit.
And a file that 0.4.0 imported from libSQL, or from SQLite before 3.52, spells floats with 15 digits, however much it has been written since.
We looked for a sign of the other old imports. Their txids begin as any tenant's do, and the mark that 0.4.0 put in their headers is also left by a mend of indexes.

**What failed.** We tried doubting every tenant with tables, and that closed it. But it refused the first deploy of those who make tables with SQL and then migrate their rows, which 0.4.0 allows and a dozen of our own tests do. So we took it back.

A second attempt was narrower. The first `add` noted in the plan's scope whether a tenant that had all those migrations could change or lose rows before one of them failed on it. Only then, and only from level 3, were any tables a sign, so that `add` stored nothing without `--has` or `--hold`. Tenants of templates, and those with a count, were spared.
That closed the case too. But 14 of the 76 end-to-end tests that use migrations failed, nearly all at a plain first `add` that 0.4.0 accepts, and so did the set-up of [another bug's case](restored-cluster-misses-unnoted-rollback.md). The command of 0.4.0 has no `--has` with which to go on. So we didn't keep it.

No rule can separate the two. In this bug's case the tenant is made with `CREATE TABLE t AS SELECT 700 cents`, and must not take an `UPDATE`. In that other case it is made with `CREATE TABLE t AS SELECT 7 x`, and must take one. Whatever protects the first refuses the second.

**Fix.** So we refuse both. A tenant with tables takes its group's first migration only if a list or an operator says that it lacks it. The first `add` sets `Scope.Wary`, which 0.5.0 obeys too, unless it has `--has none`. The guesses from the SQL's text and from a float's digits are gone.

**Cost.** Those who make tables with SQL give `--has none` once. A cold tenant that has yet to take a first migration of 0.5.0's, which could run twice, is held until `migrate add FOLDER --has none`.
The review's patch would also have held a fork, an export or an undelete of a template's unused tenant, and dropped the doubt after an amendment of an earlier plan's first step. Both are kept as they were.

**Tests.** `TestNoTenantWithTablesTakesAFirstMigrationUnasked` and `TestAPlanOfAnEarlierReleaseDoubtsTablesOnceItsFirstStepMayRunTwice`.
