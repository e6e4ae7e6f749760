# Sixteen cursors that nobody reads refuse all of a tenant's reads

Status: fixed
Area: overload
Severity: outage

**Found by** an independent tester (a model), who saw it once. A developer (a model) then showed it in a test of the engine.

**How it showed.** `SELECT 1` got 429 after 9 s.

**Cause.** A cursor kept its turn to read while it waited for its client.

**Fix.** It gives the turn up for that wait, and queues for it again. Up to 256 of a tenant's cursors do so at once, and further ones keep their turns. It costs a cursor one pass through the queue for each 128 KiB.

**Test.** `TestUnreadCursorsHoldUpNoOtherRead`.

**Checked** by a developer who did not write the change (a model). `TestSettingsHoldForRequestsThatWereAlreadyWaiting` only opens more cursors to take the turns. It is as strict: all three cases fail without `recheck` and `mayShow`.
