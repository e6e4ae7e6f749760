# On lagging links, SQL that reads pages from storage is cut off

Status: fixed
Area: storage
Severity: refusal

An independent tester (a model) found it, on real processes. No release had it. It breaks the promise that the 10 s omit the SQL's own time and its page reads.

**How it showed.** The stores were 100 ms away each way. Through a worker that wasn't the writer, a SELECT of 30 rows that weren't cached got 504 at 9.5 s, and so did a batch of 30 UPDATEs. Sent to the writer, both got 200 after 18 s.

**Cause.** Our [fix for late refusals on full links](full-links-delay-refusals.md) gave up, on lagging links, every small request that its writer hadn't reported. But a statement reports only at each step and every 64th page read, and a rehearsal never does.

**Fix.** We undid that rule. Reporting these two waits as well would have left any other that we had overlooked.

**Cost.** The late refusals are an open bug again.

**What is not changed.** Such a request is still given up if probes show that it was [held up for over half a second](edges-of-the-time-bound.md) on its way. With the writer paused for 0.8 s, the SELECT got 504 at 9.6 s in 4 runs of 4, where 0.2.0 answered it after 19 s. The UPDATEs were answered. That was [a bug of its own](pause-cuts-off-page-reads.md), and is fixed.

**Test.** The tester's script. The router's decision can no longer see the lag, so no unit test can set it off. The rows of `TestARequestThatWasDelayedOnItsWayEndsInTime` that asked for the rule went with it.

**A verdict on the changed test**, by an independent checker (a model). Taking out the four rows is right. Two asked for the very cut-off that was the bug, and two for exceptions to it, for running SQL and a large body, which rows that stay still check after a delayed arrival.
The package `routing`, with its tests, is byte for byte as in 787b6407, before the rule, and passes. So nothing that was checked then is lost, and the late refusals have their expected failure.
But no test in the repository would notice a new rule that cuts off slow page reads: the tester's script isn't in it.
