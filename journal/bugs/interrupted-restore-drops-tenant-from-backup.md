# An interrupted restore of a lost tenant made the backup drop that tenant

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Storage had lost a tenant, and its restore was interrupted. The next run left it out, and exited with 0.

**Cause** A creation first publishes a tombstone, and runs and followers took any tombstone for a deletion.

**Fix** A tombstone that names no tenant counts as no trace. The run keeps the copy, names it and fails.

**Test** `TestTheTombstoneOfAFailedCreationIsNoDeletion`.
