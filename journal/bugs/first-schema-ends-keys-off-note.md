# An application's first schema passes for a dump, so a later `REPLACE` may cascade

Status: open
Area: clients
Severity: loss

An independent tester (a model) found it, with the Go driver. A program sent `foreign_keys=OFF`, and then `BEGIN TRANSACTION; CREATE TABLE ...; COMMIT` to an empty tenant. After a query's timeout had dropped its connection, a `REPLACE` deleted three children.

**Cause** A dump turns keys off and never on again, so its `COMMIT` ends the tenant's note of the `OFF`. This script has the very bytes of a dump with no rows.

**What we tried** [Ending the note only in a tenant that had no tables](create-table-script-ends-keys-off-note.md), which leaves this case.

**What is left** We haven't tried ending the note only after a dump's row, which would narrow it, or only when the stream closes. That would close it, but a client that exits after a dump would leave cascades refused.

**Test** The case of this name in `openbugs`.
