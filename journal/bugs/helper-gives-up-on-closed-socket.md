# The JavaScript `transaction` fails when its WebSocket's server restarts

Status: fixed
Area: clients
Severity: refusal

An independent tester (a model) found it. No release had it. The helper promises to start again if a transaction is lost before its `COMMIT`.

**Cause.** It knew only `STREAM_EXPIRED` as a loss. A closed socket rolls its transactions back too, but gives `HRANA_WEBSOCKET_ERROR`.

**Fix.** It starts again if the socket broke or went away before the `COMMIT`. At the `COMMIT`, it does so only if Paddock's own reason says that unanswered requests were not run. The code 1001 isn't enough, since a gateway may send that.

**Test.** "transaction starts again after its socket has closed, unless its COMMIT may have applied", in `clients/js`.
