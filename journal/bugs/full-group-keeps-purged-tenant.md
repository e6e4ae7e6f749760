# A new group that fills up during a move keeps its copies of purged tenants

Status: fixed
Area: storage
Severity: leak

**Found** by an independent tester (a model), who ran what [the fix for a stuck batch](purge-misses-waiting-batch.md) lists as not covered.

**Promise** Within a minute of a purge, the content is gone from the stores' files.

**How it shows** A group is added, and its disks fill in the middle of a batch. Tenants of that batch are purged, as the status advises for a full disk. After 70 s their rows are gone from the old group, but still in the new one's packs, where they also keep their room. No call serves them.

**Cause** A store drops its copies of deleted files only while it works on their batch, and a full store works on none (`mover.leads`). `dropPassing` runs on a full store too, but only for slots that are owed to a later group.

**Fix** `dropPassing` became `dropStrays`, and covers every slot that an older group has and that isn't sealed on its way here, whether or not the store leads. So the rule no longer depends on why a store
isn't working on a slot. That would have had two stores list each batch twice a second during a healthy move, so it runs at most every 3 s.

**Test** `TestACopyOfADeletedFileGoesThoughNobodyWorksOnItsSlot` in `store`. It holds up the first batch with a file that differs, since a full disk can't be given to one store of a process.
The earlier case, on disks that really filled, then found no row of its three purged tenants.
