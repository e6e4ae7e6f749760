# The proxy waits without end for an answer that its link drops

Status: fixed
Area: clients
Severity: outage

An independent tester (a model) found it. Packets of over 1,400 bytes from one worker to the proxy were dropped, as with a wrong MTU. A read of 2 KB had no answer after 60 s, and nor had a committed `INSERT` behind it on the shared connection.

**Cause** Health checks and keep-alives are small, so the SQL counted as running. [The earlier fix](dead-connection-hangs-proxy-request.md) covered only what the proxy sends. Only the worker's kernel knows that an answer isn't getting through.

**The fix** The worker sets the same `TCP_USER_TIMEOUT` on a shared connection, and for a proxy's pipeline. The proxy's next keep-alive then gets a reset, and it sends the request to another worker, with its key.
Exports and stock clients keep the kernel's limit, since they may read slowly and can't ask again. Cursors that are long enough to stream [were mended later](long-cursor-hangs-on-lossy-link.md).
Our first fix left out all cursors, and a second tester (a model) showed that a short one still hung.

**What we rejected** The proxy could give up a request that has had no report of progress when it is due. A gateway drops those reports, so that would end slow SQL, and it would leave no time for a resend.

**Cost** One system call when a connection changes from one kind of request to the other.

**Test** `TestOnlyAnAnswerThatItsClientAsksForAgainIsGivenUpEarly` reads the limit from the socket. The tester's script, which drops packets and needs root, passes too.
