# A shred just before an accepted loss never reaches the keys' place

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model). A tagged tenant was shredded, and a loss was accepted before the next backup. That spared the key, and likewise kept a purged tenant. No release had this bug.

**Cause.** To save room in the record, only a name that had already had a loss got a waiver.

**Fix.** Every purge of a name that has tags leaves one, [in that name's own head](shreds-push-out-their-waivers.md).

`TestEveryShredAndPurgeReachesTheBackupWhateverComesBeforeItsNextRun` shows it.
