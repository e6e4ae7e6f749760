# A follower that failed to start on a full place blocked every prune

Status: fixed
Area: backups
Severity: outage

**Found by** an independent tester (a model), with a full disk.

**How it showed.** A prune refused since a follower was starting, and both of its remedies needed the room that the prune would free.

**Cause.** A claim with no tip stops prunes, and a follower that gave up left its claim.

**Fix.** It now deletes that claim. If it was killed, the refusal names the objects to delete. No time limit would be safe, since a large start may take any time.

**Test.** `TestAFollowerThatCantStartBlocksNoPrune`.
