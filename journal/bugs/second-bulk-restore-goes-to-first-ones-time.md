# A second restore of many tenants went back to the first one's time

Status: fixed
Area: operations
Severity: loss

**Found** by an independent tester (a model), who gave `--at-time 30m` and the same log for other tenants, hours later.

**Cause** A log counted as that of the same order if the time was typed alike.

**Fix** The log notes what chose the tenants, and that its run has finished. A time such as `30m` stands for the log's only in an unfinished run with the same choice. Any other run must give the log's exact time, or a new log.

**Test** `TestATimeAgoStandsForTheLogsOnlyInTheCommandThatWasInterrupted`.
