# The status forgets a dead backup once another starts in a new place

Status: fixed
Area: backups
Severity: wrong

**Found** by a developer (a model), as the price of [a rule](../backup-keeps-what-it-had.md#which-places-count). Another showed it: with one place 23 s behind and its follower dead, the status gave a lag of 1 s.

**Cause** The cluster can't tell a backup that has moved from one that died before a second began, and takes it for a move.

**Fix** From level 3, each report says where its place is: the bucket, or the host and directory. A new place takes over only from one in the same location, which it has surely replaced. Any other counts until a single run ends it, and the status names it. A series of `--every` had the same mistake, and has the same fix.

**Cost** Whoever moves a backup must end the old place with a single run, or the status reports it. Below level 3 a new place still takes over, as in release 0.4.0.

**Rejected** Taking over only from a place that was heard lately would still hide one that dies just then.

**Test** `TestANewPlaceTakesOverOnlyFromOneInItsLocation`.
