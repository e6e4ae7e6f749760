# A tenant's rotation during a cluster's restore left its forks under the earlier master key

Status: fixed
Area: operations
Severity: loss

An independent tester (a model) found it by reading the code, and then on the real program. No release had it.

**Symptom.** `tenant key set` succeeded while the workers were still copying a backup. A fork whose key they had yet to copy kept the earlier master key, and could not be read once that was destroyed.
The keys of the name's earlier tenants, which old backups need, would have fared the same.

**Cause.** A restore brings a key when it is first read, but a listing of keys doesn't look in the backup. A shred and a group's rotation already waited for the restore's end. [The rotation of forks](tenant-rotation-skips-forks-and-old-backups.md) came later, and didn't.

**The fix.** The refusal moved from the shred into the listing of a name's keys, which both use.

**The test** is `TestATenantsRotationLeavesNoForkBehindThatARestoreHasYetToCopy`, which failed before.
