# Hundreds of tenants that wait hold up a backup run for the healthy ones

Status: open
Area: backups
Severity: outage

**Found** by a developer (a model), by reading, while fixing [the same mistake in the follower](waiting-tenants-starve-the-follower.md). Another showed it.

**How it shows** Beside three tenants that wait, a run ended in under 50 s. Beside 400 it had no snapshot after 70 s, when we stopped it.

**Cause** By reading, each such tenant keeps one of the run's 32 slots for five tries, so 400 would take about ten minutes. No fix was tried.

**Test** The expected failure [`waiting_tenants_slow_a_backup_run.py`](../../openbugs/cases/waiting_tenants_slow_a_backup_run.py) shows it.
