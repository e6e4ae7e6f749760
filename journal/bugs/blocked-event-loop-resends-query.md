# `retryingFetch` sends a slow query again after its event loop has stood still

Status: fixed
Area: clients
Severity: minor

Found by an independent tester (a model), by reading, as a lead. It was shown with a mock of the workers, and not on a cluster. Nothing is lost, since the resend has the same key.

**Steps** Block the event loop for 1.5 s during a slow query. Let another worker's answer be read before the next timer runs.

**Cause** The watch judged its worker's silence by the clock, though it had asked nothing meanwhile. [The Go client](paused-client-cuts-its-cursor.md) had the same fault in another rule.

**Fix** A worker is left only after four ticks of the watch, too, without a word from it. An event loop that runs has had those within the 1.25 s.

**Cost** After a stall, a worker that is really silent is left up to 750 ms later.

**Test** "sends a slow query once, though the event loop stood still and another worker is heard first" in `clients/js`.
