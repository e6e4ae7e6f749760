# The cluster erases a deleted tenant's files once the bucket has lost its record

Status: open
Area: storage
Severity: loss

- Symptom: The tenant's kept tags are gone from the cluster, and putting the record back no longer helps. The status says nothing, and each backup warns
- Trigger: The bucket loses the object `heads/.deleted.NAME.N`, and then the name is used again, or that happens within a minute of the deletion
- Remedy: Read the tags from a backup, which keeps them

**Found** by a developer (a model), while fixing the same mistake in the backup.

**Cause** Whoever next holds the name finds no record, and makes an ended one, so the files are swept.

**Why it is open** The cluster could treat the missing record as a damaged one. But [that makes the name unusable](damaged-record-cannot-be-purged.md), with no way to purge it, so that has to be fixed first.
