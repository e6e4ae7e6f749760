# Moving a large transaction's pages between tables took quadratic time

Status: fixed
Area: storage
Severity: minor

**Found by** an independent tester (a model), in the work on [shared statements](../statements.md). No release had it.

**How it showed.** Copying a table of 80,000 pages into an empty one took 50 ms, and one of 300,000 took 730 ms. A commit does that under the tenant's lock.

**Cause.** Pages were listed in the order of their slots. The receiving table is smaller until it has grown, so they wrapped around and overfilled one part of it.

**Fix.** The listing leaps through the slots by the golden ratio. Those copies now take 6 and 67 ms. A size that was lucky before loses: 500,000 pages take 166 ms, and not 48. Each figure is one run on a busy machine.

**Test.** `TestCopyingATableTakesFewStepsForEachPage`.
