# A string kept a trigger's subquery from naming its column

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** A trigger with `SELECT "debit" FROM (SELECT new."debit", 'debit')` was refused. Release 0.4.0 has it too.

**Cause.** [A fix](trigger-probe-alias-passes-wrong-name.md) took any word of that spelling for a use of the name.

**Fix.** Only a word in double quotes counts. [Some rarer forms](../leads/sql.md) still need an `AS`.

**Test.** `TestJudgingATriggersQuotesChangesNeitherItsNamesNorTheCountOfChanges`.
