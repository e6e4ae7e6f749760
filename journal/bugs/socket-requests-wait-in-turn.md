# Requests that are queued in a WebSocket's transaction each wait 9 s in turn

Status: fixed
Area: clients
Severity: refusal

**How it showed.** A request in a transaction on a WebSocket got `STREAM_EXPIRED` only after about 18 s. It had been sent before the answer to an earlier request of its stream, while the tenant had no writer for over 9 s. Nothing was applied.

**Found** by an independent tester (a model), in one run of `paddock verify`. With two of four workers down, a `COMMIT` and the close of its stream took 12.8 s together. Release 0.5.0 does the same.

**Cause.** A stream has one call at a time, and each call got the whole 9 s. Outside a transaction, a refusal also fails the requests that are queued behind it.
Inside one, the refusal is a 200, so the next call started with a new 9 s. A close that arrived a moment after its `COMMIT` was such a call too.

**Fix.** A call gets only the patience that its first request has left, and at least 250 ms. An answer now says for how long its SQL ran, and the rest of its call's time counts against all that was queued behind it.
On real processes the `COMMIT` is now answered after 9.4 s.

**Rejected.** Counting every call's time would charge a long queue of healthy calls, since SQL reports its progress only every 500 ms. So a call's wait counts from a second on.
Counting only refused calls would miss one that succeeds after 8 s, just before a second fault.

**Tests.** `TestARequestsWaitInTheQueueCountsAgainstItsPatience` and `TestTheTimeThatEarlierSQLRunsIsNoWait`, in `internal/base/websocket`.
