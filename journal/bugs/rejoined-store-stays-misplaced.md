# The status calls a store misplaced after its group has its directories again

Status: fixed
Area: operations
Severity: wrong

Found by an independent tester (a model). By its code, 0.2.0 has it too.

**Promise** The status says what is wrong, and a store on an empty directory catches up from its peers.

**How it showed** All three stores of a later group started on empty directories, and two were then given their own. The third caught up, but the status named it, and wasn't `redundant`, until it was restarted.
A developer (a model) found a second way. If the first group was instead put back to before that group was added, `add-stores` said that the empty directories belonged to other storage.

**Cause** A store never forgot that it had found its whole group empty.

**The fix** It reports that only until it has joined a storage, which it can do only by the word of a peer that has one, or while its group owns no slots. It also forgets it when the map no longer has its group.

**Cost** None.

**Tests** `TestAStoreIsNoLongerMisplacedOnceItsPeersHaveTheirDirectories` and `TestAnEmptiedGroupThatStorageHasForgottenCanBeAddedAgain`. Both failed before the fix.
The second first waited only for the stores to call themselves current, which one may take from a peer before it has read the map, and so failed in 4 of 20 runs. `add-stores` may still be refused for the half second until each has.
On real processes the first way showed before the fix and not after, and all 20 tenants then answered with one of the other two stores down.

**A verdict on the changed tests**, by an independent checker (a model). Both are as strict as before. The second test's longer wait is for the very state that the bug never cleared, and `AddGroup` must still succeed at its first call. It passed 10 runs of 10.
The wait in `plant`, for each store to be current, only precedes a set-up, whose every write must still succeed.
