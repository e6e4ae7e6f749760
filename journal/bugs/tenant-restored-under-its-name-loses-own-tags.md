# A tenant that is restored under its name loses its own tags

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). After `backup restore`, its own tags with no end went with the deleted tenant's retention. If storage had lost the tenant, a prune took them.

**Cause.** Only an undelete marked the deleted tenant, and prunes spared only tags that have an end.

**Fix.** The command sends the copy's id, and the import marks that deleted tenant as an undelete would. Prunes also spare the last copy of a tag with no end, unless its tenant was deleted and not brought back, or was purged. `TestAPruneSparesEachKindOfTagThatStorageHasLost` has that half.

`TestOnlyADeletedTenantThatCameBackKeepsItsTagsThatHaveNoEnd` shows it.
