# The check of double quotes refused a valid trigger, and reset changes()

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model). Release 0.4.0 has both faults too.

**How it showed.** A trigger with `SELECT "debit" FROM (SELECT new."debit")` got `no such column`. And `changes()` was 0 after a `CREATE TRIGGER` whose write had a quoted name.

**Cause.** The check explains each of a trigger's statements by itself, with NULL for `new."debit"`. That renamed the subquery's column. And explaining a write resets the count.

**Fix.** A NULL that stands for a whole result keeps its name, and the count is put back.

**Test.** `TestJudgingATriggersQuotesChangesNeitherItsNamesNorTheCountOfChanges`.
