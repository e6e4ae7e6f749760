# A migration with several revisions repeated one that its framework had run

Status: fixed
Area: migrations
Severity: loss

**Found by** an independent tester (a model), before the release.

**How it showed.** `alembic upgrade --sql` wrote two revisions into one file. Alembic had run the first on a tenant. Paddock ran both there.

**Cause.** The framework's table was compared only before and after the whole file, and the second revision had changed it.

**Fix.** Each statement that writes the table is judged by itself. It must write a row, and each of its rows must name a migration that the table lacked. `OR IGNORE` and `DO NOTHING` would hide a row, so they are refused there. It costs two reads of that table for each such statement. A file that has several revisions and records only the last still can't be judged.

**Test.** `TestAMigrationRepeatsNoneOfSeveralThatItsFrameworkHasRun` in `e2e`.
