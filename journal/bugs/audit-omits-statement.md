# The audit log left out a statement that was the end of an earlier one

Status: fixed
Area: access
Severity: minor

**Found** by an independent tester (a model), with an `EXPLAIN` of a `DELETE`, and then the `DELETE`.

**Cause** A repeat was found by searching the text so far.

**Fix** Whole statements are compared.

**Test** `TestTheAuditLogHasEachStatementAndRefusalUnderItsTenant`, in `e2e`.
