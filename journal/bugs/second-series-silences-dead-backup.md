# With `backup run --every` to two places, the death of one was never reported

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** One of two series was killed, and the status went on saying that all was well.

**Cause.** A series in an unknown place took over by erasing the others. An erased one was then unknown at its next run, and erased the first.

**Fix.** A series that was taken over stays known for 90 days, with nothing due.

**Test.** `TestOneOfTwoSeriesIsMissedWhenItDies`.
