# backup restore refused tenants that Paddock itself had made

Status: fixed
Area: backups
Severity: refusal

**Found** by an independent tester (a model), with a `CHECK` on the current time, and with `ignore_check_constraints`.

**Cause** `integrity_check` evaluates `CHECK` constraints, and any finding was taken for damage.

**Fix** Every import is checked without them. They are still compiled, since that is what finds a missing function.

**Test** `TestARowThatBreaksACheckIsNoDamage`.
