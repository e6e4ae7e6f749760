# In the Go client, a foreign_keys=OFF behind a COMMIT leaves no note

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it. A connection sent `COMMIT; PRAGMA foreign_keys=OFF; BEGIN`. Its pool later replaced it, and a `REPLACE` deleted the child rows.

**Cause** A session showed that it [keeps its stream](../keys-off.md) only if the call began outside a transaction.

**The fix** It shows that with every PRAGMA.

**Test** `TestASessionsPragmaShowsThatItKeepsItsStreamAndMayHaveAPool`.
