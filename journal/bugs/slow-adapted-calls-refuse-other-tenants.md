# One tenant's slow calls of /v1/execute got other tenants' refused

Status: fixed
Area: overload
Severity: refusal

**Found** by a developer (a model), from a lead in the code. 0.6.0 has it too.

**Cause** The bodies of `/v1/execute`, `/v1/batch` and `POST /` shared 32 MiB, with no share for each tenant. Nine calls that arrived or ran slowly filled that, and every other one of over 32 KiB got 429.

**Fix** Nobody may hold more of that room than it leaves free. The room is now 64 MiB, so one tenant has as much as before. A proxy can't check tokens, so it gives a share to each token and path. Whoever makes up many can still take most of a proxy's room.

**Test** `TestSlowCallsOfAnAdapterHoldUpNoOther`.
