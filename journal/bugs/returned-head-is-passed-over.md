# A store passed over the head of a slot that had returned

Status: fixed
Area: storage
Severity: wrong

**Found by** an independent reviewer (a model), before the release.

**How it showed.** A tenant's head changed, its slot left the group within seconds, and one store then stopped. The slot returned. Back again, that store counted as redundant without the head.
The other two had it, so a loss would have taken both their disks.

**Cause.** A page of a [log of changes](../store-restarts.md) names each key once, at its first entry. That came before the entry of the map, so the store judged it by its old map, by which the slot had gone.

**Fix.** A store takes a page's map first. It also reads its map for a page's files only once no file is being forgotten by an earlier one.

**Test.** `TestAHeadThatHasReturnedIsTakenFromALogThatAlsoHasItsLastStay`.
