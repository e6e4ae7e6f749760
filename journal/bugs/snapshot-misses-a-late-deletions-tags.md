# A snapshot lacked the tags of a tenant that had just been deleted

Status: fixed
Area: backups
Severity: wrong

One independent tester (a model) suspected it by reading, and another showed it on the real program. No release had it.

**Symptom.** The run succeeded, but its snapshot had the tenant neither as live nor as kept. In a cluster restored from it, a query across the group's tag gave a sum without that tenant, and no error.

**Cause.** A tenant leaves a snapshot by its tombstone, and comes back as kept by its record, which is made a little later. There were two ways to see only the first.
The worker could die between them, and the record then waited for the janitor. And a run of only what had changed took its list of records before it read any head, so any deletion during it would do.

**Our wrong guess** was that it needed a worker's death. The second way needs no fault at all.

**The fix.** A worker makes the record before it tells a backup of such a tombstone, if the tenant has tags or a hold. A run adds the record of each deletion that it meets to its list.

**The tests** are `TestARunKeepsTheTagsOfATenantWhoseDeletionWasCutShort` and `TestARunOfOnlyWhatChangedKeepsTheTagsOfATenantThatIsDeletedMeanwhile`, which failed before.
