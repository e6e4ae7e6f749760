# A slow worker keeps a tenant that an operator moved to it

Status: open

Developers (models) saw `TestASlowWorkerLosesItsTenants` wait in vain whenever its traffic moved a tenant to the victim, and took such moves out of that trial.

A move by hand pins a tenant for ten minutes, and `Evict` (internal/worker/tenant/evict.go) spares pinned tenants, even if the worker turned slow only afterwards.
The same pin keeps a tenant that slows every worker from being passed round, so a fix must tell the two apart. None has been tried.

The expected failure [`slow_worker_keeps_moved_tenant.py`](../../openbugs/cases/slow_worker_keeps_moved_tenant.py) shows it.
