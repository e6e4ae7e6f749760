# The wait for an answer's proof could outlast the request's time

Status: fixed
Area: cluster
Severity: minor

**Found** by a developer (a model), in the code, while tracing [a failed trial](unproven-statement-passes-the-bound.md). It was never seen on a cluster.

**Cause** A standby that has forwarded a request waits up to 2 s for the proof of its answer (C8). Past the deadline, the router takes a live writer to be running long SQL, and did so even when the answer had come. So a request that had been held for nearly 9 s could take 11 s.

**Fix** The watch is told that the answer has come, and gives up half a second after the deadline, with `OUTCOME_UNKNOWN`. The time for which SQL is reported to have run still doesn't count. The cost is that a proof which comes later than that is wasted.

**Test** `TestTheWaitForAProofEndsWithTheRequestsTime`.

**Not changed** A proxy also takes a live worker that is past the deadline to be running SQL. If the request reached that worker late, while health checks passed, the refusal comes as much later.
We considered giving up every request that has no report of progress. But a gateway or a crowded connection drops those, so that would end long SQL that succeeds today.
