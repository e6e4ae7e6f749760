# One wrong clock made a continuous backup's lag optimistic

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** A worker whose clock was less than a second ahead dated rounds too late by that much. One that was behind let `backup run` return without the last commits. Before its first vote, a worker could be off by any amount, and a mark in the future gave a lag of 1 ms.

**Cause.** A worker prefers its own clock while that is within a second of the others, and has nothing else before a vote.

**Fix.** `Clock.Between` gives bounds that include the others' time. A worker without a vote gives no roster, and a mark in the future counts as none.

**Test.** `TestTheRightTimeIsBetweenTheBoundsThoughOneClockIsSlightlyOff` in `base/clock`, and `TestALagGoesOnlyByMarksOfOnePlaceThatHavePassed` in `cluster`.
