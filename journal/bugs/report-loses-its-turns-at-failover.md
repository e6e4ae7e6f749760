# A report that shared its cores is refused after a failover

Status: fixed
Area: overload
Severity: refusal

CI found it, twice in three runs, and it kept a whole batch of work from landing. Three long reports ran on a writer with two cores, which was killed after 10 s.
At the next writer one of them got 504, because it had "waited too long for one of the writer's cores".

**Cause** The fix for [an INSERT that held up small commits](concurrent-insert-blocks-commits-without-storage.md) left every wait out of the time that a writer reports as run. The router gives back only that time after a failover.
Each report had waited a third of its 10 s for a core, so it reached the next writer with too little time left to take the same turns again.

**Fix** Only long waits for storage and waits for rowids are left out, which is all that the other bug needed. Taking turns on the cores counts as running, as it does in 0.4.0.

**What we got wrong** That fix was landed on its unit tests, with no run of the end-to-end tests near it. It changed more than its bug asked for, because `Request.Delay` was at hand.

**Test** `TestAReportOutlivesItsWriterHoweverLongItHasRun`, unchanged.
