# The cluster record filled up, and the admin token couldn't be rotated

Status: fixed
Area: access
Severity: refusal

**Found** by an independent tester (a model). Beside 2.46 MiB of migrations the 591st legal hold got 504, and at last so did every change.

**Cause** Each feature checked only its own count, and all share one head, of which the stores took 4 MiB.

**Fix** New tags, groups and migrations get 413 once the record has 4 MiB beside its holds and keys. The stores take 16 MiB, which has room for that, for 5,000 holds with the longest reasons, and for the keys.
Stores of 0.6.0 take only 4 MiB, so before level 5 the record stays within that. Tags, groups and migrations then leave 256 KiB free, and holds 128 KiB, and a refusal says to finish the upgrade.

Reserves within 4 MiB could not be the whole fix, since the holds alone may take 7 MB. The first try raised only the stores' limit, and a head of over 8 MiB then got no answer: nodes dropped messages that large. They now send 20 MiB.
Every change writes the whole record, so changes are slow while it is that large.

**Tests** `TestAFullRecordHasRoomForEveryHoldAndForKeys`, `TestBeforeLevelFiveTheRecordStaysWithinWhatEarlierStoresTake`, `TestAHeadMayHaveAllThatTheClusterRecordNeeds`.
