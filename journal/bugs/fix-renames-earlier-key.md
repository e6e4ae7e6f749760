# A fix could erase an earlier fix's key

Status: fixed
Area: tenants
Severity: loss

**Found** by an independent tester (a model), before any release had it. A fix that updated `libsql_fixes` succeeded, and a rerun of the earlier fix then doubled the amounts a second time.

**Cause** The guard only counted the table's rows.

**Fix** It compares the other keys and their digests before and after the script, and reads its own key back, which a trigger could have changed.

**Test** `TestAFixAppliesOnceAndGoesWithTheContent` in `e2e`.
