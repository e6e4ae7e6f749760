# A restored cluster erases the tags of a tenant that was undeleted

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Its own tags with no end went with the retention of the deletion.

**Cause.** Backups didn't carry the mark that an undelete leaves.

**Fix.** The listing, the row and the restored record all have it, and a run copies a tenant again when only that has changed.

`TestOnlyADeletedTenantThatCameBackKeepsItsTagsThatHaveNoEnd` shows it.
