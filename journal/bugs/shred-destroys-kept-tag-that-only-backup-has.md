# A shred destroys a ten-year tag that it didn't name, if only the backup has that

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Storage went back to before a tenant's creation. The name was created and shredded, and the next backup also destroyed the earlier tenant's key.

**Cause.** The backup extended each shred to all the name's earlier keys that the cluster lacked, and nobody had been asked about their tags.

**Fix.** It destroys such a key only on a waiver, which `shred --left-behind` leaves in storage. A shred without the flag is refused if the cluster knows of a lost key of that name, and otherwise spares it.
The same goes for a tenant that the cluster still has, but without a later tag: the keys' place spares its key, and a cluster that was restored from an earlier snapshot refuses.

`TestAShredSparesAKeyThatOnlyTheBackupHasUnlessItIsToldNotTo` and `TestAShredSparesTheKeyOfATagThatItCouldNotKnowOf` show it.
