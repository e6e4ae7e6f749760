# An application's first schema passes for a dump, so a later `REPLACE` may cascade

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it, with the Go driver. A program sent `foreign_keys=OFF`, and then `BEGIN TRANSACTION; CREATE TABLE ...; COMMIT` to an empty tenant. After a query's timeout had dropped its connection, a `REPLACE` deleted three children.

**Cause** A dump turns keys off and never on again, so its `COMMIT` ended the tenant's note of the `OFF`. This script has the very bytes of a dump with no rows.

**The fix** No `COMMIT` ends a note for being a dump's. Today's shell leaves no note. That of 0.4.0 would never end one, so its `PRAGMA foreign_keys=OFF;` leaves none either.
It is known by the exact bytes of its request, which come from a `Session` and from no pool. A `Session` never goes on with another stream, so it needs no note.

**Wrong guesses** [Ending the note only in a tenant that had no tables](create-table-script-ends-keys-off-note.md) left this case. Requiring rows too would have left a first schema with seed rows.

**Cost** A dump through `@tursodatabase/serverless` [leaves cascades refused](exit-with-keys-off-leaves-cascades-refused.md) until its connection is closed or sends `ON`. One through the `database/sql` driver or `Session.Script` of 0.4.0 does so until it sends `ON`.
Both shells, `@libsql/client` and `libsql` each loaded a dump and left no note.

**Tests** `TestAScriptInTheWordsOfADumpKeepsItsNote` and `TestTheEarlierShellLeavesNoNoteAndItsDriverDoes`.
