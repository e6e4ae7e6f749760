# After a restart, full stores can neither delete nor give slots to a new group

Status: fixed
Area: storage
Severity: outage

An independent tester (a model) found it in 0.2.0, which the paths and figures here describe. It breaks these promises:

- A nearly full store still reads and deletes. A node exits on a failed fsync.
- After a purge or the retention, content leaves storage and bucket versions in a minute, and workers' disks in an hour. A purge covers deleted namesakes, not forks.

## How it showed

Three stores with unequal room are filled by imports, and restarted one at a time. All tenants but one are purged, each with 204. A minute later no byte is freed. `add-stores` gets 202, and moves no slot. Imports still hang, and the status says "Wait". In 3 runs of 3. Without the restart, the same purges free the space and the slots move.

## Cause

A full store lacks files that a roomier peer took. Its pass retries the first of them for ever (internal/store/pass.go), so it never counts as caught up. It then refuses to list files (internal/store/node.go). Every sweep and every move begins with a listing from two stores, so nothing can free the room that catching up needs. It also skips `tidy` (internal/store/tidy.go), and never reaches the peer's later deletion marks.

## The fix

Three things each waited for a store to catch up, which a full one can't:

- A pass now sets a file aside and goes on, so it reaches the deletions. It then walks the list again, after a rest as long as the walk.
- If two stores haven't caught up, a listing of files reads all three (M2). At most one has lost anything. The model showed that this alone is wrong: one store may be read
  while empty, catch up, and another be emptied and read. So the client asks for all three starts before and after, and they must be the same.
- A store forgets the slots that have left once it has merged its heads.

Cost: such a listing takes three round trips, and needs all three stores.

`TestStoresThatCannotCatchUpStillListDeleteAndGiveSlotsAway` and the model's case `move/naive/M2-all-three-any-time` show it.
