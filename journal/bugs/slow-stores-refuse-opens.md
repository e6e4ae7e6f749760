# Stores that are far away, but idle, are taken for overloaded

Status: fixed
Area: storage
Severity: refusal

**Found by** an independent tester (a model), trying the [fix for swamped groups](swamped-group-stays-down.md), which caused it.

**How it shows.** With idle stores 540 ms from all three workers, 30 cold writes a second got 292 answers of 200, 284 of 503 and 24 of 504. At 440 ms all got 200, and so they did at 540 ms before that fix.

**Cause.** Any read of a head that takes over 500 ms narrows the window of opens (`readInTurn`, internal/store/reads.go), down to two at a time. A delay that doesn't fall as the window narrows is no queue, and the window doesn't notice that.

**Fix.** A worker learns each group's distance: four reads in a row that are equally slow, though it made no more than two at a time. A read then narrows the window only if it takes half as long again,
and the window reopens to 16. One quick read ends that. The tester's case now gets 600 answers of 200, in up to 4.3 s, against 2.8 s at 440 ms.

**Wrong guesses.** One higher limit for all, 1.25 s, was simpler, and brought the older bug back. With 100 opens a second and a burst of 6,000, the last 30 s served 1,291 requests, against 2,599 before and 2,580 with this fix.
Without reopening the window, requests waited 7.9 s while it grew back.

**Cost.** When the delay first appears, the window still closes for a few seconds. A queue that stays level while every worker is at two reads looks like distance, and may then grow to 1.9 s. That takes hundreds of workers, and was not run.

**Tests.** `TestDistanceIsNotTakenForAQueue` and `TestOnlyASteadyDelayIsADistanceAndOnlyUntilAQuickRead` in `store`. The script for the swamped group still passes.
