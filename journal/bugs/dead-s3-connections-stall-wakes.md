# After idle connections to S3 had died, a sleeping tenant was refused for 45 s

Status: fixed
Area: storage
Severity: outage

**Found by** an independent tester (a model).

**How it showed.** A firewall forgot about 95 idle connections of each worker. Requests got 503 for 45 to 49 s, though S3 answered a new connection at once.

**Cause.** After a stalled attempt, the next took another dead connection from the pool, and waited twice as long.

**Fix.** A stall closes the idle connections. The SDK's own client can't do that, so ours uses the SDK's transport directly.

**Test.** `TestARequestThatStallsGetsANewConnection`.

**Our first fix lost a guard of the SDK's client,** as a second independent tester (a model) showed: after a redirect, another host got the session's token. `TestARedirectShowsNoOtherHostTheSessionsToken` shows that.
