# One full store of the first group stalls a move of slots, and keeps slots sealed

Status: fixed
Area: storage
Severity: outage

Found by an independent tester (a model), who tried [the fix for a late map](late-map-brings-back-lost-history.md). That fix caused it, and no release has it.

**Promise** A new group takes its share while commits go on, even if a store fails or is full.

**How it showed** With the disk of the store that is asked first about the map full, a move of 2 s had done 6 to 10 of 17 batches after 40 s. Batches stayed sealed for 27 s, and some sleeping tenants got 503.

**Cause** The full store granted no claim, so its peers did. The publish then went to the full store again, which refused it under M4. A refusal is final, so the mover claimed again, without end.
A store that had missed the claim for another reason, such as a restart, refused it too, though only once.

**The fix** The publish goes first to the store that answered its claim. A full store says that it can't answer, as it does to any write, and so the call goes on to its peers. M4 is as it was.

**Rejected** Waiting for two refusals would offer a map that one store has rightly refused to the next, which may be on 0.2.0 and take it.

**Cost** None. If the store that answered restarts before the publish, the mover claims once more.

**Tests** `TestAStoreThatMissedAClaimDoesNotUndoIt` and `TestAFullStoreLeavesABoundPublishToThoseThatGrantedItsClaim`. Both failed before the fix.
