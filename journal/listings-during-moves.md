# Listings while slots move

**The problem.** A group lists the slots that it has sealed, and is the last to hear that they have opened elsewhere. So a worker with an earlier map got stale heads, and nobody refused it.
[A query](bugs/query-misses-commits-just-after-slots-move.md) and [a backup](bugs/backup-lacks-tenants-after-move-from-cut-off-group.md) both showed it. The model had point reads, but no listing.

| Option | Why not |
|---|---|
| A seal refuses listings too | A listing of all tenants needs every slot, and during a move some batch is nearly always sealed. A move that is stuck would stop all queries and backups |
| The mover tells the old group before it opens the slots | The old group would then have to refuse until the first group has opened them, so a mover that dies between the two stops all listings |
| A store that has a seal asks the first group | It costs nothing at rest. But it needs the very link that was slow, while workers could reach both groups |
| A store's page says that it has a seal | It needs a new level, so it wouldn't hold during a roll |
| **The client proves its map** | Chosen. It needs no new message, and holds for each worker from its restart |

**The rule (M11).** Each try of a listing begins by reading the map. A listing of one slot reads its own group's copy, and goes to the first group only if that has a seal. So one tenant still needs only its own group.
Slots of the first group need no proof, since any quorum of it knows of an opening.

We first meant to prove the map after reading the pages. That needs the numbers of the moves, since a slot may leave and return, and each batch that opens meanwhile repeats the listing.
The model showed that a proof at any moment after the listing's start will do, and that one from before it won't. For that reason a listing doesn't share a read of the map that is already under way.

**The cost.** With one group there is none. With more, each page of a listing takes one more round trip to a quorum, and so does each name in a listing by names, unless the first group has it.
