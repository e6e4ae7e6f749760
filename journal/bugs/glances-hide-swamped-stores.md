# Wakes keep swamped stores too slow for a failover

Status: fixed
Area: overload
Severity: outage

**Found** by an independent tester (a model). The stores ran for 10 ms in each 100, 15,000 tenants woke, and one worker of 12 was killed. Its tenants waited for up to 9.6 s, and two requests failed.

**Cause** To read a head took 2.5 s. The gate for reads narrows when one takes half a second. But a wake's read had become [a glance](../wakes.md), which passes the stores' queues once and not three times.
And each waiting wake also read its head from a quorum, in case it wasn't cold.

**Fix** A glance counts as slow after a third of that time, and waiting wakes glance too. The longest wait was then 3.8 s, with no failure, in one run with both changes. Of the wakes that are turned away in such a swamp, over a third still get 503 or 504, and not 429.

**Test** `TestAGlanceFeelsAQueueSoonerThanAReadOfAQuorum` in `internal/store`.
