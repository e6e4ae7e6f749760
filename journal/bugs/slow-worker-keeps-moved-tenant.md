# A slow worker keeps a tenant that an operator moved to it

Status: fixed
Area: cluster
Severity: minor

Developers (models) saw `TestASlowWorkerLosesItsTenants` wait in vain whenever its traffic moved a tenant to the victim, and took such moves out of that trial.

A move by hand pins a tenant for ten minutes, and `Evict` (internal/worker/tenant/evict.go) spares pinned tenants, even if the worker turned slow only afterwards.
The same pin keeps a tenant that slows every worker from being passed round, so a fix must tell the two apart.

**The fix** A suspect is now pinned for twenty minutes, and `Evict` spares only a tenant with more than ten left. So it keeps a suspect for ten minutes as before, and never a tenant that was moved by hand.
The offer of a tenant keeps its format. The balancer leaves a suspect alone for twice as long, and a tenant that is moved to a worker that is slow already leaves again at once.

`TestEvictGivesTenantsToFastWorkersOnly` used to expect the bug. It now expects the tenant that was moved by hand to leave, and a suspect to stay, and fails without the fix. It also checks the pins that a move by hand and an eviction set. The trial has its moves again.
