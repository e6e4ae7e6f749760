# One tenant whose opening was cut short stopped the census of all

Status: fixed
Area: clients
Severity: outage

**Found by** an independent tester (a model), before the feeds were released.

**How it showed.** In one of three runs of `paddock verify --proxy --faults stop-slow-storage`, the feed of all tenants stayed `behind` for the whole minute after the fault. The census had logged "the tenant is changing hands".

**Cause.** Readers go to the writer if they are shown a head with members. When only the claim that settles a name found such a head, and no read had, they got the error with an empty head instead, and the whole pass failed.
That is the only way for this error to reach the census. That it recurred in each pass is inferred, since only the first failure is logged.

**Fix.** `Settled` returns the head that its claim found. That also serves the tenant's own feed, and queries.

**Test.** `TestSettlingShowsAWriterThatOnlyItsClaimFinds`.
