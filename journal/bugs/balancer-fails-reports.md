# With no fault, the balancer's own moves make reports fail

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model). Two hundred tenants each ran a report of 0.6 s at once, on six cores. There were about 85 moves, and 7 to 9 reports got 503, mostly "no longer served here".

**Cause** Reports fill the cores, so the balancer moves tenants. It took the quietest by their commits, which those with a report are, and a move ends the SQL that is under way.
A report gets back only the time up to its last progress. One that had since [waited for a core for over 9 s](heavy-request-waits-past-the-bound.md) had none left for its next writer.
That was found by reading. Our own run, with 100 reports on two cores, had 36 moves and no 503.

**Fix** The balancer leaves a tenant whose SQL has run, or waited for a core, for over 250 ms, as it leaves one that migrates. It looks again just before each move. And no such wait outlasts the request's time any more.

**Cost** A tenant that is never without a long statement isn't moved for balance. Drains and moves by hand still take it.

**Test** `TestTheBalancerLeavesATenantWithAReportUnderWay`.
