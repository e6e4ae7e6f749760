# Requests that finished during a clean stop were missing from the audit log

Status: fixed
Area: access
Severity: minor

**Found by** an independent tester (a model).

**How it showed.** A named token's UPDATE was waiting for its write turn when the worker that had received it got SIGTERM. It got 200 and was applied, and the audit log had no event for it.

**Cause.** The audit log's last flush was among the background tasks, which ended before the server had finished its requests. A clean stop lost events in two more ways: a request that outlasted
the server's 10 s never came to its event, and the last flush gave up after 2 s if storage was slow or down.

**Fix.** The parts stop in the order in which they depend on each other: the server, the audit log, the tenures, their data. Requests that are left after 10 s are interrupted, and so are recorded
as 504. What storage doesn't take goes to a file with checksums, which the next start stores. That file has each batch's very bytes and name, so storing one twice changes nothing. To keep the events
and encode them again would not do: text that isn't UTF-8 comes back as other bytes, and a store refuses a different file of the same name.

**Cost.** A stop may take 5 s longer, if a request ignores its interruption. A worker that never starts again takes its file with it.

Crashes [were mended later](crash-loses-audit-events.md).

**Tests.** `TestACleanStopLosesNoAuditEvent` in `e2e`, `TestRequestsThatOutlastTheShutdownAreAudited` in `worker/front/httpapi`, and `TestEventsThatAStopCouldNotStoreAreStoredOnceAfterAStart` in `worker/front/audit`.
