# A worker that has only just got ready doesn't outlast an outage of storage

Status: open
Area: cluster
Severity: outage

- Symptom: One worker refuses all requests from 30 s into an outage of storage
- Trigger: Storage failed within half a second after that worker got ready
- Remedy: Send requests through the proxy, or to another worker

An independent tester (a model) found it. Storage failed within half a second of a worker's readiness, and 30 s later that worker refused every request with 503. The other workers went on serving. 0.4.0 does the same.

**Cause** The coordinators renew a worker's term only under a warrant that it has written to storage. `keepEnrolment` writes the first one a moment after the worker has enrolled, and by then the worker is ready.

**Not tried** Readiness could wait for the warrant, or the enrolment could carry it. But a warrant needs the coordinators' pledges, an agreed time and room in storage, and a worker must be able to start without those.
Either is a change to the rules of terms, which begins with the model. No data is at stake, so bugs that lose data went first.

**Test** The expected failure [`fresh_worker_has_no_warrant.py`](../../openbugs/cases/fresh_worker_has_no_warrant.py).
