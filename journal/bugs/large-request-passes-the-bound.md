# A large request on a thin link to its writer takes over 10 s

Status: open
Area: overload
Severity: minor

- Symptom: A request of over 64 KiB takes over 10 s
- Trigger: The link to its writer is so thin or saturated that the request needs that long to cross it
- Remedy: Send large values in several requests, and allow them a longer timeout

**Found** by a reviewer (a model), who compared [the promises](../../docs/internals/promises.md#where-availability-ends) with the guarantee of an answer in 10 s. They list it as a limit, so only the short form of the guarantee is broken.

**How it shows** An `INSERT` with a value of 12 MB reaches a worker at once, and is passed to its writer over 8 Mbit/s. It succeeded after 17 s.

**Cause** The writer counts its 9 s from the request's arrival, and the worker that forwards it gives up on a late one only if it is small.
Its 16 MB of JSON need 16 s there, so none of its time is a wait that a deadline could cut short.

**What we tried, and undid** `Watch.Look` also gave up a large request that had no report at 9.5 s. The case then got 503 after 10 s, with nothing applied.
But each resend would meet the same end, while it fills the link. So a slow success became a lasting failure, against the promise that a client which never retries sees no error.
Two rows of `TestARequestThatWasDelayedOnItsWayEndsInTime` forbid that, and failed. No design keeps both promises, since the 12 MB are random, and need 12 s in any encoding.

The waits of 12 to 40 s for small requests [were fixed](full-links-delay-refusals.md), and so was [the cursor that hung](long-cursor-hangs-on-lossy-link.md).

**Test** The expected failure [`large_request_passes_the_bound.py`](../../openbugs/cases/large_request_passes_the_bound.py) shows it.
