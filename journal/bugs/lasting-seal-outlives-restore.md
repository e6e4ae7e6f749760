# A batch that was sealed from a copy until its restore stays sealed

Status: fixed
Area: storage
Severity: outage

**Found** by the developer (a model) of [rule M5](restored-group-strands-sealed-batch.md), by reading. An independent tester (a model) showed it once on real stores, with the seal and the later map written by hand.

**How it shows** A batch is sealed for the second group, which gets nowhere with it. The first group is copied, a third group takes its slots, and the first is put back. The batch's tenants stay refused, and the status says that the first group has gone back. Nothing is lost.

**Cause** The second group has seen the third's moves, so it is ahead, and moves nothing (M4). M5 gives it only the slots that it had opened.

**Fix** Rule M6. If both maps have the seal, no history has served those slots since. So the group copies them as usual, and opens them in its own copy of the map, and M5 then gives them to it.
Its own copy comes first, since it takes no map from the first group that has come less far. The model checks the rule.

**Test** `TestABatchThatWasSealedFromACopyUntilItsRestoreIsFinished`.
