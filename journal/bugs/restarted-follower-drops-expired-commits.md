# A restarted follower drops commits that only it had, with no prune

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it by reading, and showed it with a retention of 90 s. A follower was restarted, and its place refused its first tip. Afterwards no snapshot or aside had a commit that `backup export --at-txid` had given before. The tenant's present content was safe.

**Cause** A follower sets a copy aside if its history expires before a snapshot has it. It began by taking all history up to its start for saved, and corrected that only after storing its first tip. If that round failed, the next one replaced the old copy unasked.

**Fix** It starts from the place's latest snapshot. The survey had read that already, and now keeps it, so a pass no longer reads it again.

**What it leaves** From reading, a place with tips and no snapshot yet still begins as before.

**Test** `TestARestartedFollowerSetsExpiredHistoryAsideBeforeItsFirstTip`. Its first two versions never saw any history expire, since they waited for the second to pass before the commits, and not after them.
