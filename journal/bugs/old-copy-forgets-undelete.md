# An old copy of storage forgets an undelete, and the tenant's tags then expire

Status: fixed
Area: tenants
Severity: loss

**Found** by an independent tester (a model). The copy was from between the deletion and the undelete. The operator restored the tenant from a backup under its name, and its tag with no end went with the retention.

**Cause.** The restore marks the deleted tenant that has the backup's id. Storage had lost that id, and the tags belonged to its predecessor.

**Fix.** If the name has had a loss and storage has no trace of the id, the restore marks all the name's deleted tenants, since nothing says which was undeleted. So an unrelated namesake's tags may stay until they are deleted.

**Test.** `TestATenantKeepsItsTagsThoughAnOldCopyHasLostItsUndelete`.
