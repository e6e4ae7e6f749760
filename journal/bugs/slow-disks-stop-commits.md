# With every disk slow, a change of standbys stops a tenant's commits

Status: open

An independent tester (a model) found it, as what is left of [the same with one slow disk](slow-log-read-stops-commits.md). With 20 ms for each read on every worker, and
1,000 scattered records in the log, draining a standby stops the tenant's commits for 21 s. 0.2.0 paused for 0.1 s. A new lease counts a copy only once it has been
read back, which is what keeps [a takeover from trusting a damaged log](takeover-trusts-unread-log.md), and here no member can read quickly.

The expected failure [`slow_disks_stop_commits.py`](../../openbugs/cases/slow_disks_stop_commits.py) shows it.
