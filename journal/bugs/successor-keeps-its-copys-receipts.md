# A successor keeps its copy's receipts in memory, though their pool is full

Status: fixed
Area: overload
Severity: minor

**Found** by CI on a very busy machine. `TestASuccessorWithLessRoomStoresReceiptsAsItOpens` saw a successor 4 MB over its pool. No answer was wrong.

**Cause.** A successor that replays its log stores the receipts early if the pool has no room. But a standby's copy notes them with no such bound, and its promotion looked at the pool only for the records that were left.
On a slow machine the standby had the time to apply them all, so none was left.

**Fix.** A promotion ends with the same look at the pool. If that is full, the failover now waits for one draft of a checkpoint, as it does with no copy.

**Test.** `TestASuccessorWithLessRoomStoresTheReceiptsOfItsCopy` waits for the copies. Without the fix it fails by the same 4,145,152 bytes.
