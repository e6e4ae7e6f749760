# A drained store said that it had erased everything while its disk still had keys and files

Status: fixed
Area: storage
Severity: leak

A reviewer (a model) found the first cause by reading, and another showed it and found the second. No release had it.

**Cause.** A store said so once its index listed nothing. Its old heads, wrapped keys among them, left the index's files up to 20 s later, and the files of its last pack about a second later. An operator who removed the group and stopped it at once left both on the disk.

Also, a peer that came back on an old disk made the store compare all their heads, and so take back those that it had forgotten. It kept them until its next round of tidying, for up to 20 minutes, and still said that it had none.

**Fix.** A drained store makes its holes and shreds its heads before it says so. Any store that takes the head of a slot that has left forgets it again within a few seconds, and until then doesn't say so.

**Test.** `TestADrainedStoreSaysSoOnlyOnceItsDiskHasNothing`, which fails without either half.
