# A new worker's check of its flags passes unfinished if the stores are far away

Status: fixed
Area: cluster
Severity: wrong

An independent tester (a model) found it, while trying the last change to [the check for a foreign flag](foreign-flag-joins-two-clusters.md).

**How it shows** Two clusters share a secret, and their stores are 100 ms away, each way. A new worker has the other cluster's `--coordinators`, and reaches all six stores.
It serves the other cluster's tenants at its own URL, and a write with the admin token lands there. That showed in 3 runs of 3. At 50 ms the worker is refused.

**Cause** `checkFlags` gave all looks at a store one second together, and took a look that runs out of time for an address with nobody behind it.
8e5e65d1 added a third look, which left each a third less time. The commit before refused the same worker, in 3 runs of 3.

**Fix** Each look has its own limit, now 2 s. A look takes two round trips, so that covers stores that are 400 ms away each way, where other promises have long failed.
The finder's case on real processes no longer shows the write.

**Cost** Silent addresses in `--stores` add 2 s to a new directory's first start, where they added 1 s.

**Test** `TestTwoDistantStoresAreToldApart` in `cluster`, which went with the whole check when [`paddock init`](../founding.md) replaced it.
