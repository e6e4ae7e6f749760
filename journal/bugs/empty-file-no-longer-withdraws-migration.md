# An empty file no longer withdrew a migration from a framework's tenant

Status: fixed
Area: migrations
Severity: outage

**Found by** an independent tester (a model), before the release.

**How it showed.** A Django tenant was stuck at a mistyped migration. The amendment to an empty file failed for adding nothing to `django_migrations`, so its writes stayed stopped.

**Cause.** The guard judged a migration that has no statements.

**Fix.** Such a one needs no record, since it does nothing that could be repeated.

**Test.** `TestAMigrationIsRecordedForTheFrameworkThatCouldRunItAgain` in `e2e`.
