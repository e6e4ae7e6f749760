# A large request on a thin link to its writer takes over 10 s

Status: open
Area: overload
Severity: minor

**Found** by a reviewer (a model), who compared [the promises](../../docs/internals/promises.md#where-availability-ends) with the guarantee of an answer in 10 s. They listed it as a limit.

**How it shows** An `INSERT` with a value of 12 MB reaches a worker at once, and is passed to its writer over 8 Mbit/s. It succeeded after 17 s.

**Cause** The writer counts its 9 s from the request's arrival, and the worker that forwards it gives up on a late one only if it is small. No fix was tried. Refusing at 10 s would keep the bound, but such a request could then never succeed on that link.
Its 16 MB of JSON need 16 s there, so none of its time is a wait that a deadline could cut short.

The waits of 12 to 40 s for small requests, which the same page listed, [were fixed](full-links-delay-refusals.md).

**Test** The expected failure [`large_request_passes_the_bound.py`](../../openbugs/cases/large_request_passes_the_bound.py) shows it.

An independent tester (a model) showed that a cursor which is long enough to stream also passes the bound if its link to the proxy [drops only large packets](proxy-waits-for-ever-for-stuck-answer.md).
