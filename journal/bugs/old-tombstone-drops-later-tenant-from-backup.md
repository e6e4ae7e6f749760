# An earlier namesake's tombstone made the backup drop a tenant that nobody had deleted

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Storage went back to a copy from before the tenant's creation. The next run left it out, and exited with 0.

**Cause** Any tombstone that named a tenant counted as this one's deletion.

**Fix** One that was born earlier counts as no trace. Lost storage may grant low leases again, so the advice for letting a tenant go is now to create the name, run a backup, and delete it.

**Test** `TestTheTombstoneOfAnEarlierNamesakeIsNoDeletion`.
