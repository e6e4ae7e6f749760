# An application's first schema passes for a dump, so a later `REPLACE` may cascade

Status: fixed
Area: clients
Severity: loss

An independent tester (a model) found it, with the Go driver. A program sent `foreign_keys=OFF`, and then `BEGIN TRANSACTION; CREATE TABLE ...; COMMIT` to an empty tenant. After a query's timeout had dropped its connection, a `REPLACE` deleted three children.

**Cause** A dump turns keys off and never on again, so its `COMMIT` ended the tenant's note of the `OFF`. This script has the very bytes of a dump with no rows.

**A partial fix** No `COMMIT` ends the note of an earlier request's `OFF`. Today's shell ends its note when it closes. That of 0.4.0 never would, so a script's `OFF` leaves none there.
It is known by the exact bytes of its request, which come from a `Session` and from no pool. A `Session` never goes on with another stream, so it needs no note.

**Wrong guesses** [Ending the note only in a tenant that had no tables](create-table-script-ends-keys-off-note.md) left this case. Requiring rows too would have left a first schema with seed rows.

**What remained** If one request has the `OFF` and the whole schema in a dump's words, its note still ends, since [keeping it broke programs that load dumps](earlier-drivers-dump-outlasts-close.md).

**Cost** A dump that is sent in several calls, through `@tursodatabase/serverless` or the Go client, [leaves cascades refused](exit-with-keys-off-leaves-cascades-refused.md) until that connection sends `ON` or is closed. With the Go client of 0.4.0, a close doesn't help.

**Fix** Paddock no longer looks for dumps here, and keeps no notes. That script is refused whole, since it leaves keys off: see [the rule](../pragmas.md). `TestNoSwitchOutlastsItsRequest` shows it.
