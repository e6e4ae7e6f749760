# An old copy of storage forgets an undelete, and the prunes then take the tenant's tags

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), while trying [the fix for a restore that comes in time](old-copy-forgets-undelete.md). The copy was from between a deletion and its undelete, and older than the retention. The operator confirmed before restoring the tenant, as the guide said. Its tag with no end left the cluster, and then the backup.

**Cause.** The mark that keeps an undeleted tenant's tags went back with storage. So the janitor ended the deleted tenant, and the backup took that end for a rightful one, though its own copy had the mark.

**Fix.** After a loss, such an end gives up no tag of a copy that has the mark. The cluster's own copy still expires once the operator confirms, so the guide now says to restore that tenant first.

**Test.** `TestTheBackupKeepsTheTagsOfATenantThatExpiresSinceStorageHasLostItsUndelete`.
