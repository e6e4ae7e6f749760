# One run with a clock that was ahead stopped pruning until that date

Status: fixed
Area: backups
Severity: minor

**Found** by an independent tester (a model), with a snapshot dated a year ahead.

**Cause** Ids always rise, so all later ones fell on that day, and days were taken from ids.

**Fix** Days go by each snapshot's own time. Failing on a snapshot from the future was rejected, since it would stop the backups.

**Test** `TestPruningGoesOnAfterAClockThatWasAhead`.
