# Of many shreds between two backups, the first never reach the keys' place

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model). After any accepted loss, about 250 shreds that named a tag left the first one's key in the backup. No release had this bug.

**Cause.** Waivers were a bounded list in the cluster record.

**Fix.** Each name's waivers are in a head of their own, which the backup asks for. That costs one more write for each purge of a name that has tags, and for each deletion of a tenant's tag. The head stays for good.

`TestEveryShredAndPurgeReachesTheBackupWhateverComesBeforeItsNextRun` shows it.
