# After a move of slots, an old copy of a later group of stores is served, and the status is well

Status: fixed
Area: storage
Severity: loss

Found by an independent tester (a model). It is what is left of [an earlier bug](old-later-group-is-served.md).

**Promise** Workers refuse an old copy of storage, and serve nothing and drop nothing until it is right. They pass one only if it "has the latest marks but lacks other objects". These are whole copies, of three stopped stores.

**Steps** In both, the workers are stopped cleanly before the copy is put back, and keep their directories.

| | The copy of the second group is from | Then | What shows |
|---|---|---|---|
| 1 | The middle of its own move | The move ends | 13 of 30 sleeping tenants get 404 `TENANT_NOT_FOUND`, and their names are free |
| 2 | Before one more commit to each tenant | A third group is added, and takes the tenants that each worker last published in the second | 7 of 30 tenants answer without that commit |

The status says "All is well" in each. The case shows the first. Either needs that no head is published in that group between the move and the stop, so a cluster that is quiet, or stopped for the work.

**Control** If the tenants are read after the move, or no third group is added, every worker refuses the copy, and the status says why.

**Cause** By the code. A later group's only landmark is the last head that a worker published there (`internal/cluster/landmarks.go`). Heads that a move brings leave none, and one whose slot moves on is then sought in its new group: `prove` skips it.
The group's own copy of the map shows that it has gone back, since it lacks seals that it had settled. But `mover.step` refuses only a copy that is ahead, and brings this one up to date.

**A right result** A group serves nothing if the first group's map has opened a slot, to it or from it, that its own copy hasn't sealed.

**The fix** Each store of a later group holds its group to the first group's map, twice a second (`internal/store/oldcopy.go`). The group is an old copy if a slot has left it that it still serves, or has come to it without its having noted that
it has the slot's data. It then answers only reads of its map, so no mover can bring that up to date, and the status names it. `paddock accept-loss --stores` goes on with it.
A store that starts serves nothing until it has made that check, or a peer has.

The tester's rule, by seals alone, would pass a copy made under the last seal, before its heads came. Counting a seal without its opening as old would stop a group that had merely died between the two. Hence the note: an empty head for each slot.

**Cost** A later group whose three stores all restart while the first group is down waits for that. A move writes 128 more heads under each seal. A move by 0.2.0 that stopped just as it opened a batch, and was upgraded there, needs the consent.

**Tests** `TestACopyOfAGroupFromBeforeItsSlotsCameIsRefused`, `TestACopyOfAGroupFromBeforeSomeSlotsLeftIsRefused` and `TestAGroupThatMissedOnlyTheOpeningOfItsSlotsServes`. On real processes, both of the tester's variants now get 503 for that group's tenants.
