# A socket's hello adds to its first request's wait

Status: fixed
Area: clients
Severity: refusal

**How it showed.** A client opened a WebSocket through the proxy while one worker was paused, and sent its hello and an `INSERT` together. Another transaction had the write turn. The 429 came after 10.3 s, where HTTP's took 9.0 s.

**Found** by an independent tester (a model). Release 0.5.0 does the same.

**Cause.** A socket reads nothing until its hello is accepted. That check lost 1.25 s at the paused worker, and the request then got a fresh 9 s.

**Fix.** The socket notes since when bytes have waited behind a hello, and takes that out of the patience of the requests in them, [as it does for a stream's queue](socket-requests-wait-in-turn.md).

**Test.** `TestTheWaitBehindAHelloCountsAgainstARequestsPatience`, in `internal/base/websocket`.
