# A clock that is 0.9 s fast misdates commits

Status: fixed
Area: tenants
Severity: wrong

**Found** by an independent tester (a model).

A writer's clock was 0.9 s fast. A restore to a time of the cluster's lacked ten rows that had been acknowledged before it.

**Cause** A worker preferred its own clock to the median if they were within a second.

**Fix** It now does so only within a millisecond. That alone would let slow answers pull right clocks back, since an answer is old when it arrives. So each answer counts as the time nearest to the worker's own that its round trip allows.

Two machines alone can't tell which of them is slightly off. Each keeps its course, which withstands a jump, but not a drift or a wrong start of under a second.
Calling such dates doubtful was rejected, since two healthy machines would then never give a sure time.

**Test** `TestAClockThatIsSlightlyOffDatesNothing` and `TestASlowAnswerMovesAClockOnlyAsFarAsItProves`.
