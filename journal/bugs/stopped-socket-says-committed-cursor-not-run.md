# A stopping server said that a cursor's committed batch was not run

Status: fixed
Area: clients
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** `@libsql/hrana-client` sent a slow transaction of 600 statements as a cursor, and the proxy was stopped. The batch committed, but the call failed with "duplicated hello response", which the manual says to send again.

**Cause.** After its drain, a socket closed every cursor, served only the fetches that were queued, and then said that unanswered requests were not run. That held for each message, and not for the batch.

**Fix.** A cursor counts as under way from the start of its call until the client closes it. A drain waits for it. If the socket must close first, it closes with 1011 and says that the batch may have been applied.

Our first idea was to count the cursor only until its last entry had been sent. But by our reading the client would fail a call whose entries it has received and not yet consumed, so only its close shows that it has the results.

**Test.** `TestAStoppingServerNeverSaysThatACursorsBatchWasNotRun`.

**Our first fix went by the words of the close,** and so missed the codes 1008 and 1009, which the manual also calls "not run". A second independent tester (a model) found that. `TestARefusedHelloDoesNotSayThatACursorsBatchWasNotRun` shows it.
