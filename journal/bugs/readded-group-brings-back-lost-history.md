# A group that is added again, after storage has gone back, replaces new commits with those that were given up

Status: fixed
Area: storage
Severity: loss

Found by an independent tester (a model), going on with an old copy as the manual says.

**Promise** No acknowledged commit is lost, beyond those since the copy. "Adding a group again changes nothing."

**Steps**

1. Make 16 tenants. Copy the three stores' directories while they are stopped. Add a second group, and then commit to each tenant and put it to sleep, four times.
2. Stop all. Put the first group's copies back, delete the workers' marks, start all, and `paddock accept-loss --all`. The second group, which had no copy, keeps its disks. All is well, and the first group has every slot.
3. Insert a row `new` into each tenant, and put it to sleep.
4. `paddock node add-stores store-3 store-4 store-5` is accepted, but nothing moves. The status says "2050 slots still to fetch", and to wait.
5. Repeat the command. At the 35th or 36th time the slots move, and all is well. Six tenants now lack `new`, and have the rows that were given up.

Two runs of two. Steps 4 and 5 went the same way after `accept-loss --stores`, when the third store had been down while the group was added.

**Control** If the second group's directories are emptied in step 2, one `add-stores` does, and every tenant has `new`.

**Cause** `AddGroup` takes stores whose directories have this storage's identity, whatever they hold. Their copy of the map has a higher lease than the first group's, so the move is refused as stale.
Each change of the map, even an empty one, raises its lease, until it passes. `Adopt` then merges each head with the one left there, which wins by its higher lease. The manual doesn't say to empty such a group.

**The fix** `AddGroup` refuses stores that have this storage's identity but aren't in the map, and says to empty them: only a group in the map takes the identity.
The same loss needed no command if the copy was from the middle of a move. So a mover now compares maps by content (`Map.Covers`), since slots only move on. It neither replaces a copy that is ahead of the first group's
nor moves a slot to or from its group, and the status names that group. It also reads the map afresh, where it could have published one from before the roll-back.
A file that the new group has already, but with other checksums, stops the move: names are used again after a roll-back.

Making `Adopt` replace the old head was rejected: states only grow (S2), and the old files have the names of new ones.

It costs two reads and one write more for each batch of slots. The tester's script asserts that `add-stores` succeeds, so it now ends there. Made to empty the stores when it is told to, it finds `new` in all 16 tenants.
Another developer (a model) checked that: so changed, it still shows the loss on the code before the fix, and the refusal leaves every tenant as it was.
`TestAGroupThatStorageHasForgottenIsAddedAgainOnlyWhenEmpty`, `TestNoSlotMovesIntoAHistoryThatWasGivenUp` and `TestAMoveNeverTakesAnotherFileOfTheSameNameForACopy` fail without it.

It left calls that were under way at the roll-back, and deletions that were copied before the seal: see [the later fix](late-map-brings-back-lost-history.md).
