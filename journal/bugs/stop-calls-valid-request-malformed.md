# A worker that was stopping answered a valid write with 400

Status: fixed
Area: clients
Severity: refusal

**Found by** an independent tester (a model), in 3 of 25 stops.

**How it showed.** A client sent a write's headers and its body apart, just as the worker got `SIGTERM`. The answer was 400, "the request isn't HTTP/1.1", which no client sends again. The write had not run.

**Cause.** A stopping server ends an idle connection by shutting its reading half. Bytes that have already arrived can still be read, so the parser saw headers and then the end, and blamed the client.
A longer body that was cut in this way did get 429 as SQL at a worker, but 400 at the proxy or as an administrative call.

**Fix.** If a request is incomplete, and the server was ending its connection, it gets 503 at a stop, and 429 at the limit of connections. All readers of JSON and SQL bodies pass that on.
A whole body in chunks had also counted as cut during a stop, and is now served.

**Cost.** None.

**Test.** `TestARequestThatAStopCutsShortMayBeSentAgain`.
