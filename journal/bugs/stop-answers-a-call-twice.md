# A stopping server says "not run" after a call's own answer, or passes a dropped cursor for empty

Status: fixed
Area: clients
Severity: wrong

An independent tester (a model) suspected the second by reading. We found the first beside it, which no release had.

**How it showed** A write that outlasted a WebSocket's drain got its result, and then a second response with the same id, which said that it was not run. A cursor that was still queued had its fetch answered with no entries and `done`.
We showed both on the socket's own tests, and not with a stock client.

**Cause** `stream.drop` with no error served two ends: for requests that had been answered, and for those that would never run. [The fix for withheld answers](stop-withholds-answer-behind-long-query.md) added the refusal to both.

**The fix** `dropUnrun` is now the only way to say "not run", and it fails the cursor's fetches too.

**Tests** `TestACallThatOutlastsADrainGetsOnlyItsOwnAnswer` and `TestACursorThatADrainDropsDoesNotPassForEmpty`. The earlier test had skipped all frames up to the close.
