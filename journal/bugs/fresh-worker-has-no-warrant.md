# A worker that has only just got ready doesn't outlast an outage of storage

Status: fixed
Area: cluster
Severity: outage

An independent tester (a model) found it. Storage failed within half a second of a worker's readiness, and 30 s later that worker refused every request with 503. The other workers went on serving. 0.4.0 does the same.

**Cause** The coordinators renew a worker's term only under a warrant that it has written to storage. `keepEnrolment` writes the first one a moment after the worker has enrolled, and by then the worker is ready.

**Fix** The enrolment carries the first permit, as warrants are now called, so one write gives the worker both its term and its permit. A permit needs the time and a coordinator's nonce, for which the worker waits up to a second before it enrols.
Without them it starts as before, and writes its permit when it can. No rule of terms changes: the nonces were heard before the write, as for any other permit.

We did not make readiness wait for the permit. A request that is sent straight to the worker doesn't ask whether it is ready, and storage could still fail between the two writes.

**Test** `TestAWorkerHasAPermitAsSoonAsItHasEnrolled`.
