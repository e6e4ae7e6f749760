# A listing's usage fell when a writer took its own next lease

Status: fixed
Area: tenants
Severity: wrong

**Found by** a developer who looped the trials: once in `TestWorkersStopWhileSomethingElseIsWrong`, after storage came back, and once in `TestEveryFaultOnEveryRole`, with a worker that could send but not hear.
A tenant was listed with 53 requests, and then with 44 until its next checkpoint. No data is affected.

**Cause** Storage took a checkpoint's head, but the writer got no answer. A listing settled that head, and showed it. The writer then took over from itself (T6), and the new lease's first head
had the last checkpoint that it knew to be settled, with that one's totals. Another worker's takeover starts from the head that its claim returns, and so was right.

**The fix** After a publish that failed, a writer's next head carries totals at least as high as that one's. Its data is still that of the earlier checkpoint, and the log has the rest, as before.

**Test** `TestUsageDoesNotFallAfterACheckpointThatGotNoAnswer`.

**Cost** None, unless a publish has failed.

**Rejected** To adopt the whole head that the claim returned. The writer has been told that this checkpoint failed, so the rules for deleting files (F4) would have to change.

**Wrong guess** That it was the narrow case which [the earlier fix](listing-usage-falls.md) left. The stores agreed, and the claim missed nothing.
