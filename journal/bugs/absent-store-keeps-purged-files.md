# A store that missed a slot's whole absence kept the files that were deleted meanwhile

Status: fixed
Area: storage
Severity: leak

A reviewer (a model) found it by reading, and another showed it. No release had it, since no slot could return.

**Cause.** A store forgets a slot while its map gives that to another group. One that was down until the slot was back never saw such a map. A deletion's mark travels with its slot, and would have told it.
But marks expired after an hour, if the stores of their own group were well. So the store kept the file, even of a purged tenant, and listings and full passes spread it.

It can't bring back a shredded key or a deleted tenant. Those end in a head with a later version, which never expires, and wins every merge. The test checks that with the returning store in each quorum.

**Options.** The store could forget a slot whenever it sees a new stay. But it can't always tell the old files from those that it has confirmed to a mover, and a mistake would lose data.
Marks could wait until the whole map is at rest, but a drain may take days, and they are copied under the seal.

**Fix.** Before a store drops old marks, it asks the stores of the other groups in which slots they have files, and keeps the marks of those. One that doesn't answer counts as having every slot that was ever in its group's share.
So a store of the first group that stays down keeps all groups' marks, as any store already kept its own group's.

**Test.** `TestAStoreThatMissesASlotsWholeAbsenceErasesWhatWasDeletedMeanwhile`.
