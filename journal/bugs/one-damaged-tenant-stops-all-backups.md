# One tenant with a damaged file stopped the backup of every tenant

Status: fixed
Area: backups
Severity: outage

**Found** by an independent tester (a model), by damaging one file on all three stores.

**Cause** Only two error codes made a tenant missed, and any other ended the run.

**Fix** Any trouble with one name makes it missed, unless the place can't be written, or the cluster no longer answers at all. So does a name that the listing lacks: it leaves the backups only for a settled tombstone. A damaged file still takes a minute of retries in each run.

**Test** `TestATenantThatCantBeReadKeepsItsEarlierBackup`.
