# An import alters the values of an added text column

Status: fixed
Area: imports
Severity: wrong

**Found** by an independent tester (a model).

A file's rows read `'1.10'` and the tenant's `'1.1'`. With an index, the sound file was refused.

**Cause** That of [the same fault in upgrades](upgrade-alters-added-column.md).

**Fix** An import keeps its writer's [dialect](../dialects.md). Below level 3, a file that needs that is refused.

**Test** `TestAnImportKeepsItsWritersDefaultsAndRounding`.
