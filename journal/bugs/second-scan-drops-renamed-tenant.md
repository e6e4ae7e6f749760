# A backup's second scan took a deletion, so archived books were under no name

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it.

**Symptom.** A tenant was forked, deleted and created again during [the second scan](renamed-tenant-is-in-no-snapshot.md). The snapshot had the empty namesake and no fork, and the restore named nobody.

**Cause.** That scan replaced a copy whose name had another tenant, which is a deletion. The restore compared only names.

**The fix.** Each scan that takes a deletion is followed by another, and the fourth takes none. The restore compares tenants' ids.
Keeping the earlier tenant in the second scan would have been shorter. But it loses the books of a tenant that is renamed to a name which has just been freed.

**What it costs.** Up to two more listings, only while names are being reused.

**The tests** are `TestATenantThatIsArchivedDuringAnyScanIsUnderOneOfItsNames` and `TestARestoreNamesTheTenantsThatMayHaveBeenDeletedAfterItsMoment`.
