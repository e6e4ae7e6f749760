# A dump through the driver of 0.4.0 leaves cascades refused

Status: fixed
Area: sql
Severity: outage

An independent tester (a model) found it, before any release had it. A program ran `db.Exec` with a dump, and closed its `sql.DB`. The tenant's cascades then failed until an operator acted.

**Cause** [An earlier fix](first-schema-ends-keys-off-note.md) let no dump's `COMMIT` end a note, and that driver sends nothing when it closes. It also knew the shell of 0.4.0 by only one spelling of the PRAGMA.

**The fix** A note ends if one request has its `OFF` and a whole dump, and the tenant had no tables. A first schema may have those very bytes, so one of the two programs must suffer. We kept what 0.4.0 did.
That shell is now known by the bytes around its PRAGMA.

**Tests** `TestAWholeDumpInOneRequestLeavesNoNoteInAnEmptyTenant` and `TestTheEarlierShellLeavesNoNoteAndItsDriverDoes`.
