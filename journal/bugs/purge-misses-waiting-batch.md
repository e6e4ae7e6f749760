# A purged tenant stays on the new group's stores for as long as its batch is stuck

Status: fixed
Area: storage
Severity: leak

Found by an independent tester (a model), who tried [the fix for a late map](late-map-brings-back-lost-history.md). That fix caused it, and no release has it.

**Promise** Within a minute of a purge, the content is gone from the stores' files.

**How it showed** A file that was damaged on all three old stores stopped a move at its batch. Three other tenants of that batch were purged, and 100 s later their rows were still on all three new stores.

**Cause** M4 copies deletions only under the seal, which that batch never reached.

**The fix** Before the seal, a mover that sees a deletion drops its own copy of the file, and leaves no mark. All three stores try a batch that is stuck, so each drops its own.
If the old group goes back to having the file, it is copied again. A store that has heard of the seal drops nothing.

**Cost** None.

**Test** `TestACopyOfADeletedFileGoesBeforeTheSeal`, which failed before the fix. It also puts the first group back, and reads the file after the move.

**Not covered** These were read, and not run.

- A store of the new group that is full moves nothing, so it keeps its copy until it has room or the batch is sealed.
- The old group forgets a deletion after an hour. A new group that doesn't list the batch in that time keeps its copies, as it did before M4.
- The first group may go back between one store's listing of a deletion and another's listing of the file. If the other had counted the copy that is dropped, the file arrives on fewer stores, but always on that one. A read or a restart then copies it.
