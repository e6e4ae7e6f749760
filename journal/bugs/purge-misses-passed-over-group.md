# A purged tenant stays on a new group's stores if another group is added during a stuck move

Status: fixed
Area: storage
Severity: leak

Found by an independent tester (a model), who tried [the fix for a purge in a stuck batch](purge-misses-waiting-batch.md). By its code, 0.2.0 has it too.

**Promise** Within a minute of a purge, the content is gone from the stores' files.

**How it showed** A move to a second group was stuck at a damaged file, and a third group was added. Of six tenants that were then purged, two still had their rows on the second group after 76 s, in both runs.

**Cause** Their slots were now owed to the third group, so they were in none of the second's batches. It would have forgotten its copies only once the third had those slots.

**The fix** At each step, a mover lists those of such slots in which its store has files, and drops its copies of the deleted ones, as it does in a batch before the seal (M4).
It does so between its own moves, so that none counts on a copy that is gone. A full store does it too.

**Rejected** Dropping all files of such slots needs no listing. But a peer with an earlier map may still seal them for this group, and counts on the copies that it has made.

**Cost** While such slots exist, a seek for each at every step, and twice a second a listing for each that has files. If their group is silent, a step waits up to 2 s for that. Nothing once all moves are done.

**Test** `TestACopyOfADeletedFileGoesThoughItsSlotIsNowOwedToALaterGroup`, which failed before the fix. It also checks that other copies stay, puts the first group back, and reads the file after the move.
On real processes, two purged tenants' rows were still there after 65 s without the fix, and gone in 3 s with it. The other tenants were whole after the move.

**Not covered** As before, the old group forgets a deletion after an hour, and a store that doesn't list the slot in that time keeps its copy until the slot has moved.
