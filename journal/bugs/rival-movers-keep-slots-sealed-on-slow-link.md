# Rival movers keep slots sealed while the link between two groups is slow

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model). Thirteen slots moved over a link with a round trip of 0.9 s. They were sealed and never opened, and their tenants got 503 until the link recovered.

**Cause.** After two seconds under a seal, all three stores work on the batch. Each claims the map, and reads the old group's copy before it publishes.
`storage.Update` gave a rival 0.75 s, or twelve reads of the first group, which was near. So each claim was overtaken by the next.

**Fix.** An update that has lost now also gives a rival twice as long as its own change took. That holds for every update whose change makes a slow call.
A wait that doubled with each loss would also have ended it, but would have held up quick updates behind a claim that is never published.

We thought that this was all, but the tester's case still showed. A mover that only began a step found the map claimed, and published it anew at once, twice a second. It now gives that claim a turn, which doubles until the map has changed.
A claim that is never published therefore holds up a move for about a second.

`TestRivalUpdatesTakeTurnsThoughTheirChangesAreSlow` and `TestAMoverUndoesNoClaimOfTheMapAtFirstSight` show the two.
