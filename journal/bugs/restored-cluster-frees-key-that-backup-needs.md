# After a restore of an earlier snapshot, the status freed a master key that the only backup needed

Status: fixed
Area: access
Severity: loss

An independent tester (a model) found it.

**Symptom.** In the new cluster, the old keys' place counted as up to date after a shred or a rotation, though no backup had run. The earlier master key was then called free.

**Cause.** The fix that made a restore remember later places of keys copied their counts of changes from the later record, beside the snapshot's lower total. No release had it.

**The fix.** A count belongs to one cluster's history. The new cluster inherits only the places' names, so each holds every earlier master key until `backup forget-keys`.

**The test** is `TestARestoredClusterTakesNoInheritedPlaceOfKeysForCurrent`.
