# The status advised `migrate retry` without the name that it needs

Status: fixed
Area: operations
Severity: minor

**Found by** a developer (a model), who [followed each advice](../advice.md) in a test.

**How it showed.** The command failed with a message about its arguments.

**Cause.** No test had run it as it was printed.

**Fix.** The advice names the first migration that has failed.

**Test.** `TestTheAdviceOnAFailedMigration`.
