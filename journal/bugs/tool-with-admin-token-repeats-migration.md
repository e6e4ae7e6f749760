# A tool repeated a migration if it had the admin token, or ran on a branch

Status: fixed
Area: migrations
Severity: loss

**Found by** the developer (a model) of an earlier fix, who had left it.

**How it showed.** Drizzle's migrator made 700 cents 70,000, with the admin token, on a branch, or if its table had only files from before the group's first migration.

**Cause.** [The guard of the tools' tables](django-runs-paddocks-migration-again.md) spared the admin token so that an operator could mend such a table. A branch has no count of migrations. And a table with none of the migrations was taken for an unrelated tool's.

**Fix.** No token is spared, since a fix or a migration can mend the table. A branch goes by the list with which it was forked. A table with none of the migrations counts too, unless they say that they aren't for it.

**Test.** `TestAToolRunsNoMigrationAgainThatPaddockHasApplied` and `TestAToolIsStoppedInALentTransactionToo` in `e2e`.
