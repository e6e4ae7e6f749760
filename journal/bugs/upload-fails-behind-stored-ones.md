# An upload fails for waiting behind others, though the stores take each one

Status: fixed
Area: storage
Severity: refusal

**Found** by CI under the race detector, on a very busy machine. `TestSlotsMoveUnderLoadWhileStoresFail` and `TestAGroupThatMissedOnlyTheOpeningOfItsSlotsServes` both ended with "earlier uploads are slow". Nothing was lost.

**Cause.** Uploads that take over half a second [narrow their gate](../uploads.md), until one runs at a time with a rest of about 2 s after it. A dozen then fill a call's 30 s, and the tests send 20 and 24 at once.
The time in that queue counted as storage's silence.

One test alone didn't fail, even on a sixth of a core. It took four tests in one process, under the race detector and on half a core:

| Build | Tests that failed with that error |
|---|---|
| 0.6.0 | 2 of 4 |
| Before the fix | 1 of 4 |
| With it, in two runs | 0 of 8. One failed otherwise, in its set-up, when stores were silent for a call's whole 30 s |

**Fix.** An upload that has spent most of its 30 s behind others which were stored gets that time again, for as long as its caller waits. If the group stores none, it fails after 30 s as before.

**What we rejected.** To let overdue uploads pass the gate would bring back the flood that it ends. To size batches of slots by how long their seals last would make a move over a distant link crawl, since most of such a seal is round trips.
So on a sixth of a core under the race detector, a seal can still last over 10 s.

**Cost.** A checkpoint that has no deadline keeps its memory while it waits in a queue that moves. It used to fail, and be uploaded again.

**Tests.** `TestNoUploadFailsForWaitingBehindOthersThatAreStored` gives that same error without the fix. `TestUploadsToAGroupThatStoresNoneFailInACallsTime` and `TestAnUploadWaitsNoLongerThanItsCaller` keep the bounds.
