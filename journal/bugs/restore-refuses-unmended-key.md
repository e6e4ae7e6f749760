# A restore refused a tenant whose key awaited its mend

Status: fixed
Area: sql
Severity: refusal

**Found by** an independent tester (a model).

**How it showed.** `backup restore` and an import failed with "row not in PRIMARY KEY order", for a key that 0.3.0 had sorted by `decimal`.

**Cause.** An import checks for damage before its [mend](../dialects.md).

**Fix.** That first check passes over the order of a key which the mend examines. The check after the mend is as strict as before.

**Test.** `TestAKeyIsRepairedBeforeItsTablesIndexesAndKeepsItsDefaults`.
