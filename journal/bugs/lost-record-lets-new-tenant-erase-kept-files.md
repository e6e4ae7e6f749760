# The cluster erases a deleted tenant's files once the bucket has lost its record

Status: fixed
Area: storage
Severity: loss

**Found** by a developer (a model), while fixing the same mistake in the backup. The bucket lost the object `heads/.deleted.NAME.N`, and the name was used again. The tenant's kept tags were then gone, and putting the record back no longer helped.

**Cause.** Whoever next held the name found no record, and made an ended one, so the files were swept.

**Fix.** A tombstone says whether its tenant was kept and its record made. If that record is missing, nothing takes its place, and the tenant counts as kept, so its files stay. The name can be used as before.
Treating the record as damaged was the first idea, but [that makes the name unusable](damaged-record-cannot-be-purged.md).

**Cost.** Until the record is put back, [nothing erases those files](purge-leaves-files-of-lost-record.md).

**Test.** `TestALostRecordCanBePutBack`.
