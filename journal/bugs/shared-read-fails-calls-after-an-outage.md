# Calls failed just after an outage of storage had ended

Status: fixed
Area: storage
Severity: minor

**Found** by an independent tester (a model), when `TestAfterAnAcceptedLossTheStatusNamesTheTenantsThatLackFiles` failed once.

**How it showed** `accept-loss --stores` got 504 for a deadline of storage, 160 ms after the stores had gone on, and with seconds of its own time left.

**Cause** After an outage, all calls share one read of each landmark that is in doubt. A read that had been lost during the outage then timed out, and failed every call that had joined it since. That fits the log's times and text, but the run wasn't traced.

**Fix** Such a call waits for a second read. `TestACallAfterAnOutageOutlastsASharedReadThatWasLostInIt` shows it.
