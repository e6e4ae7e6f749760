# A single run deleted the days that the service's `--keep-days` kept

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). Beside a follower that kept 30 days, a bare `backup run` left 8 of 26, and didn't say so.

**Cause** Each command pruned by its own flag, whose default was 7.

**Fix** The place remembers a run's number, and a prune says what it took. A place with no number keeps the span that it has. That is counted without the run's own snapshot, or a default place would gain a day.

**Test** `TestWithoutANumberOfDaysAPlaceKeepsTheSpanThatItHas`.
