# After storage had lost a tenant's head, a later deletion couldn't be undone

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model).

**How it showed.** After `accept-loss --stores`, a deleted tenant was back, and took new commits. It was deleted again, and `undelete` gave the content of its first deletion.
On S3, a tenant whose head was lost and restored couldn't be undeleted at all, if an earlier tenant had had its name.

**Cause.** A deleted tenant's record is keyed by its name and the lease of its birth, and stays for ever. `deleted.Keep` left any record that it found. Once a name's head has gone back, the same leases come again.

**Fix.** `Keep` replaces a record that doesn't have its tombstone's tenant and content. An ended record erases no file that a kept one covers, and waits while the name has another deletion with no record yet.
Records whose leases overlap are ordered by their times.

The tester proposed adding the tenant's id to the key. That doesn't tell two deletions of one tenant apart, and 0.4.0 wouldn't find such a record.

**Tests.** `TestRecordsOfALostHistoryHarmNoLaterDeletion` and `TestAnEndedRecordErasesNoFileOfAKeptOne`.
