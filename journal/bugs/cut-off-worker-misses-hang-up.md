# A worker that was cut off missed the proxy's reset, and purged the name's later tenant

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model), in 3 of 19 repeated purges.

**How it showed.** A worker lost all packets for 5 s, just after a purge had reached it. The proxy gave up, and the script purged elsewhere and used the name again. The worker's read of storage then succeeded, and found the new tenant.

**Cause.** A reset is sent only once, so the worker never learned that its caller had gone.

**Fix and test.** [The proof that the caller is there](healed-link-delivers-abandoned-purge.md) is asked for again after each look-up that took over 100 ms, with the answer's next byte. Our first version asked only at the call's start.
