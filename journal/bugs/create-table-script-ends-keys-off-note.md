# A change of schema passes for a dump, and ends the note of foreign_keys=OFF

Status: fixed
Area: sql
Severity: loss

An independent tester (a model) found it. With keys off, a program ran `BEGIN TRANSACTION; CREATE TABLE ...; COMMIT` on a tenant with tables. It then lost its stream, and a `REPLACE` deleted the child rows.

**Cause** [A dump's `COMMIT` ends its note](finished-script-leaves-cascades-refused.md), and any such transaction counted as a dump.

**The fix** Only one that makes the tenant's first table does. [A program that counts on the PRAGMA after that](pragma-ends-with-its-request.md) is still unprotected.

**Cost** A dump into a tenant with tables [leaves cascades refused](exit-with-keys-off-leaves-cascades-refused.md) until its connection is closed, or until an operator ends the note if the shell of 0.4.0 loads it.

**Test** `TestOnlyADumpIntoAnEmptyTenantEndsItsNote`.
