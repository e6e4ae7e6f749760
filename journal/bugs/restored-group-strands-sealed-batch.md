# A sealed batch's tenants stay refused after the first group of stores is put back

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model), in [a trial of moves of slots](../trials/storage.md#moves-of-slots-and-restores-that-are-cut-short).

**How it shows** The first group alone is put back to a copy from the middle of a move. If a batch was sealed in that copy, and the new group is ahead, that batch's tenants stay refused: 3 to 5 of 120, in 7 runs of 13. The status offers only remedies that need other copies. No tenant that answered lacked a commit.

**Cause** The copy's seal refuses those slots until the move goes on. But a move stops when a group is ahead of the first, so that [an older map can't bring back lost history](late-map-brings-back-lost-history.md). So nothing ends the seal.

Slots that had moved from one later group to another after the copy were stranded too. The restored map named their old group, which had given them up.

**The fix** is rule M5. A group that is ahead opens, in the first group's map, the slots that it has got and that their old group doesn't serve. Nobody else has served those since the copy, so no lease number of theirs was used twice, and they lose nothing.
The model checks it, and `rollback/naive/M5-served-too` shows that to take back the other slots as well loses writes.

To unseal the batch at the first group was rejected. It gives up commits that need not be lost, makes a map that doesn't cover the one before it, and does nothing for slots between two later groups.

**Not covered** If the new group hadn't opened the batch either, and is ahead only by another group's moves, the batch stays sealed. That needs one seal to last from the copy until the restore. [Rule M6](lasting-seal-outlives-restore.md) has since closed that.

**Tests** `TestABatchThatACopyHasSealedStaysWithTheGroupThatGotIt` and `TestSlotsThatWentFromOneLaterGroupToAnotherStayThere`.
