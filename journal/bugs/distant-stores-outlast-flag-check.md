# A new worker's check of its flags passes unfinished if the stores are far away

Status: open

An independent tester (a model) found it, while trying the last change to [the check for a foreign flag](foreign-flag-joins-two-clusters.md).

**How it shows** Two clusters share a secret, and their stores are 100 ms away, each way. A new worker has the other cluster's `--coordinators`, and reaches all six stores.
It serves the other cluster's tenants at its own URL, and a write with the admin token lands there. That showed in 3 runs of 3. At 50 ms the worker is refused.

**Cause** `checkFlags` gives all looks at a store one second together, and takes a look that runs out of time for an address with nobody behind it.
8e5e65d1 added a third look, which left each a third less time. The commit before refused the same worker, in 3 runs of 3.

**Case** `openbugs/cases/distant_stores_outlast_flag_check.py`.
