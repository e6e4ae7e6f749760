# A heavy request waits for a core or for memory far beyond 10 s

Status: open
Area: overload
Severity: outage

**Found** by a reviewer (a model), as a contradiction. The guarantees leave only the time that SQL runs out of the 10 s. The API's reference also leaves out waits for a core or for memory, which may last minutes.

**How it shows** Sixty tenants on one core each send a report that runs for 0.4 s. The last was answered after 27 s.

**Cause** [The queue for cores](../../docs/internals/admission.md#cores) is bounded by its length, and not by time. A statement may wait two minutes for memory. No fix was tried. One would refuse a request with 429 once its waits have used up its time.

**Test** The expected failure [`heavy_request_waits_past_the_bound.py`](../../openbugs/cases/heavy_request_waits_past_the_bound.py) shows the wait for a core. The wait for memory wasn't tried.
