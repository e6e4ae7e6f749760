# A change of schema passes for a dump, and ends the note of foreign_keys=OFF

Status: fixed
Area: sql
Severity: loss

An independent tester (a model) found it. With keys off, a program ran `BEGIN TRANSACTION; CREATE TABLE ...; COMMIT` on a tenant with tables. It then lost its stream, and a `REPLACE` deleted the child rows.

**Cause** [A dump's `COMMIT` ends its note](finished-script-leaves-cascades-refused.md), and any such transaction counted as a dump.

**The fix** At first, only one that made the tenant's first table did. [Now its `OFF` must also be in the same request](first-schema-ends-keys-off-note.md), and that file has the cost.

**Test** `TestAScriptInTheWordsOfADumpKeepsItsNote`.
