# A cluster from an earlier snapshot serves a tenant that was undeleted and then shredded

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model). A tenant was plain in the snapshot. It was later deleted, undeleted, and given its own key. The restore served it in the clear, even if it had been shredded.

**Cause.** The restore matched keys by the tenant's id, which an undelete changes, and looked at no deleted tenant.

**Fix.** A shred covers every copy of the name that was made before it. A key of a later tenant that began plain may or may not be for the same books, and nothing stored says which. So the restored tenant takes no SQL until the operator sets a key, or deletes and undeletes it.

`TestAClusterFromAnEarlierSnapshotHasTheOrdersOfTenantsThatWereUndeletedSince` shows it.
