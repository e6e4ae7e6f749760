# Stores that are far away, but idle, are taken for overloaded

Status: open

**Found by** an independent tester (a model), trying the [fix for swamped groups](swamped-group-stays-down.md), which caused it.

**How it shows.** With idle stores 540 ms from all three workers, 30 cold writes a second got 292 answers of 200, 284 of 503 and 24 of 504. At 440 ms all got 200, and so they did at 540 ms before that fix.

**Cause.** Any read of a head that takes over 500 ms narrows the window of opens (`readInTurn`, internal/store/reads.go), down to two at a time. A delay that doesn't fall as the window narrows is no queue, and the window doesn't notice that.
The fix was kept, since a swamped group never recovered without it, and such a distance is rare. Nothing has been tried.

The expected failure [`slow_stores_refuse_opens.py`](../../openbugs/cases/slow_stores_refuse_opens.py) shows it.
