# After a partition, an abandoned purge arrived ahead of its hang-up

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model), who tried to break [the fix for paused workers](paused-worker-purges-later-tenant.md). It showed in 9 of 9 calls.

**How it showed.** Python's client, or nginx, sent a purge on a kept connection whose link was down, and closed it after 3 s. The operator purged through another worker, and used the name again. When the link healed, the new tenant was purged.

**Cause.** We had assumed that a hang-up comes with its request. But a closed socket's kernel goes on resending, and sends the FIN only a round trip after the request.

**Fix.** The caller must now prove that it is there. If the connection has been quiet for 100 ms, the worker or the proxy sends the first byte of `HTTP/1.1 `, and waits up to 5 s for TCP to acknowledge it. A closed socket resets instead.
An interim response would do too, but some gateways take a 102 for the answer. Waiting for two round trips would have been a guess about time.

**Cost.** Such a call takes one more round trip, and perhaps 40 ms for a delayed acknowledgement. SQL doesn't.

**Test.** `TestAClientIsGoneThoughItsHangUpHasNotArrived`, which drops the FIN.
