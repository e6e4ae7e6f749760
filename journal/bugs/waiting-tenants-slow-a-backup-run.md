# Hundreds of tenants that wait hold up a backup run for the healthy ones

Status: fixed
Area: backups
Severity: outage

**Found** by a developer (a model), by reading, while fixing [the same mistake in the follower](waiting-tenants-starve-the-follower.md). Another showed it.

**How it shows** Beside three tenants that wait, a run ended in under 50 s. Beside 400 it had no snapshot after 70 s, when we stopped it.

**Cause** By reading, each such tenant keeps one of the run's 32 slots for five tries, so 400 would take about ten minutes.

**Fix** An open tenant takes a slot only once the cluster has said that it has a writer. A run waits 45 s for that, for up to 512 tenants at once. A first fix [flooded slow storage](backup-run-floods-slow-storage.md).
A snapshot still waits for its last tenant, so by reckoning each thousand that wait add 90 s. Workers of release 0.4.0 don't know the call, so with those a run is as slow as before.

**Test** `TestTenantsThatWaitHoldUpNoOtherInAPass`.
