# After an upgrade from 0.3.0, abs(-0.0) loses its sign

Status: open
Area: sql
Severity: minor

**Found** by a developer (a model), who compared 192 generated tables before and after the upgrade. This was the only difference, but for the functions that 0.4.0 changed on purpose.

A virtual column `abs(a / 3.0)` read `-0.0` in 0.3.0 where `a` is `-0.0`, and reads `0.0` since 0.4.0. The two are equal in SQL, and no stored value changes.

**Cause** The older SQLite negated only what is below zero. The newer one clears the sign.

**Why it stays open** Going back would change what 0.4.0's tenants read. Keeping both needs another stored habit in the [dialect](../dialects.md), which hasn't been tried.

**Test** `TestEveryReleasesValuesReadTheSame` expects exactly this difference. There is no case in `openbugs`, which has no earlier release.
