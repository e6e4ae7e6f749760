# A continuous backup's snapshots turned off the warning about `--every` in a second place

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). The second command was killed, and the status went on saying that all was well.

**Cause** The cluster kept one time and one schedule for all places.

**Fix** From level 3 a note names its place, and the record has a series for each. The status and the metrics go by the one that is due first.

**Test** `TestOnlyItsOwnPlaceOrAnEmptyOneEndsASeries`.
