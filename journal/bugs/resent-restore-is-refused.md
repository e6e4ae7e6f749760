# A restore that had applied could be answered `OUT_OF_RANGE`

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model), by reading. It was shown in a test, and not on the real program.

**How it showed.** Restore a tenant to a point at the edge of the retention. If the answer is lost, the router sends the call again. The point has expired by then, so the caller is told that nothing happened.

**Cause.** The restore looked for its point before it looked for its receipt.

**The fix.** The receipt comes first. It is looked for again in the write turn, as before. It costs nothing.

**Test.** `TestARestoreThatAppliedIsNotRefusedOnceItsPointHasExpired`.
