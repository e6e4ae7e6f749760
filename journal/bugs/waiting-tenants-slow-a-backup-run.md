# Hundreds of tenants that wait hold up a backup run for the healthy ones

Status: fixed
Area: backups
Severity: outage

**Found** by a developer (a model), by reading, while fixing [the same mistake in the follower](waiting-tenants-starve-the-follower.md). Another showed it.

**How it shows** Beside three tenants that wait, a run ended in under 50 s. Beside 400 it had no snapshot after 70 s, when we stopped it.

**Cause** By reading, each such tenant keeps one of the run's 32 slots for five tries, so 400 would take about ten minutes.

**Fix** A tenant whose head hasn't come within a second lends its slot to another, and a run waits for up to 512 of those at once. One that makes no checkpoint gets two tries of 9 s, which outlast a change of writer. The whole case, with its 400 tenants, then took 39 s.
A snapshot still waits for its last tenant, so by reckoning each thousand that wait add about a minute.

**Test** `TestTenantsThatWaitHoldUpNoOtherInAPass`.
