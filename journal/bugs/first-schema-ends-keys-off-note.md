# An application's first schema passes for a dump, so a later `REPLACE` may cascade

Status: open
Area: clients
Severity: loss

- Symptom: A `DELETE` or `REPLACE` cascades after `foreign_keys=OFF`
- Trigger: The same call made an empty tenant's schema inside `BEGIN TRANSACTION`, and the connection was later lost
- Remedy: Write `BEGIN` alone, or send the `OFF` in a call of its own

An independent tester (a model) found it, with the Go driver. A program sent `foreign_keys=OFF`, and then `BEGIN TRANSACTION; CREATE TABLE ...; COMMIT` to an empty tenant. After a query's timeout had dropped its connection, a `REPLACE` deleted three children.

**Cause** A dump turns keys off and never on again, so its `COMMIT` ended the tenant's note of the `OFF`. This script has the very bytes of a dump with no rows.

**A partial fix** No `COMMIT` ends the note of an earlier request's `OFF`. Today's shell ends its note when it closes. That of 0.4.0 never would, so a script's `OFF` leaves none there.
It is known by the exact bytes of its request, which come from a `Session` and from no pool. A `Session` never goes on with another stream, so it needs no note.

**Wrong guesses** [Ending the note only in a tenant that had no tables](create-table-script-ends-keys-off-note.md) left this case. Requiring rows too would have left a first schema with seed rows.

**What remains** If one request has the `OFF` and the whole schema in a dump's words, its note still ends, since [keeping it broke programs that load dumps](earlier-drivers-dump-outlasts-close.md).
The expected failure [`first_schema_ends_keys_off_note.py`](../../openbugs/cases/first_schema_ends_keys_off_note.py) shows that form.

**Cost** A dump that is sent in several calls, through `@tursodatabase/serverless` or the Go client, [leaves cascades refused](exit-with-keys-off-leaves-cascades-refused.md) until that connection sends `ON` or is closed. With the Go client of 0.4.0, a close doesn't help.

**Tests** `TestAScriptInTheWordsOfADumpKeepsItsNote` and `TestTheEarlierShellLeavesNoNoteAndItsDriverDoes`.
