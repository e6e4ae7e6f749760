# With 24,000 open tenants, `redundant` takes over 30 s to return

Status: open
Area: replication
Severity: minor

**Found** by an independent tester (a model). With 24,000 open tenants on six cores it took 40 to 47 s, where 30 s are stated.

**Cause** It isn't traced, and no fix was tried. Each tenant needs its own repair, and [repairs give way to requests](../../docs/internals/admission.md#background-work).

**Test** The expected failure [`redundancy_returns_late_with_many_tenants.py`](../../openbugs/cases/redundancy_returns_late_with_many_tenants.py) restarts one of three workers under writes, on three cores. After 30 s, 5,006 tenants were still being repaired. A first try with no writes was redundant after 9 s.
