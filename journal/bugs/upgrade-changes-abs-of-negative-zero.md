# After an upgrade from 0.3.0, abs(-0.0) loses its sign

Status: damage
Area: sql
Severity: minor

- Symptom: A view or a virtual column reads `0.0` where 0.3.0 read `-0.0`
- Trigger: It computes `abs(-0.0)`, and 0.4.0 has written the tenant since
- Remedy: Compare the two as numbers, as SQL does. [The advisory](../../docs/advisories.md#negative-zero) finds the tenants

**Found** by a developer (a model), who compared 192 generated tables before and after the upgrade. This was the only difference, but for the functions that 0.4.0 changed on purpose.

A virtual column `abs(a / 3.0)` read `-0.0` in 0.3.0 where `a` is `-0.0`, and reads `0.0` since 0.4.0. The two are equal in SQL, and no stored value changes.

**Cause** The older SQLite negated only what is below zero. The newer one clears the sign.

**What is fixed** From level 3, a tenant or a file that an older SQLite wrote last keeps the sign if its schema calls `abs`. That is another habit of its [dialect](../dialects.md).

**Why the rest can't be repaired** Once 0.4.0 has written a tenant, nothing shows that 0.3.0 made it. We had each release make the same table, and 0.4.0 add a row to both. The two exports were equal, byte for byte. So any rule that goes by the content would change what 0.4.0's own tenants read.

**Test** `TestEveryReleasesValuesReadTheSame` expects this difference only in the archive that went through 0.4.0. The case in `openbugs` imports that export.
