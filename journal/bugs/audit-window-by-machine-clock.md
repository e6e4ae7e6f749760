# The audit log's last day went by one machine's clock

Status: fixed
Area: access
Severity: minor

**Found by** CI, fifteen minutes after the saved data of 0.2.0 had become a day old. `TestDataOfEveryReleaseOpensWhole` had passed on the same commit half an hour before.

**How it showed.** `GET /v1/audit` with no `since` gave no events, and 200, though the cluster had some from its last hour.

**Cause.** Events are dated by the time that the workers agree on, but the default of 24 hours counted back from the clock of the machine that answered.
On a worker whose clock is ahead, events were missing. The test sets the nodes' clocks back to when the data was saved, so it met this once that was a day ago.

**The fix.** The default counts back from the log's own clock. It costs nothing.

**The same mistake elsewhere.** No other use of the machine's clock in the worker is compared with a stored date.

**Test.** `TestTheAuditLogsLastDayGoesByTheClustersTime`, which fails without the fix on any date.
