# backup restore refused tenants that Paddock itself had made

Status: fixed

**Found** by an independent tester (a model), with a `CHECK` on the current time, and with `ignore_check_constraints`.

**Cause** `integrity_check` evaluates `CHECK` constraints, and any finding was taken for damage.

**Fix** After such a finding the file is checked again without them, for every import. They are still evaluated first, since that is what finds a missing function.

**Test** `TestARowThatBreaksACheckIsNoDamage`.
