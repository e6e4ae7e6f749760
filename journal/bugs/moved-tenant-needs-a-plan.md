# With storage and the coordinators down, an open tenant that has had no SQL since its move gets 503

Status: fixed
Area: cluster
Severity: outage

Found by an independent tester (a model), who was trying to break [the fix for a returning worker](returning-worker-wakes-old-schema.md).

**Promise** With storage down, open tenants keep committing, and they need no coordinator. [The guarantees](../../docs/internals/promises.md) now say that no tenant *opens* when both are down, but this one is open.

**Steps** Add no migration. Write to a tenant, and move it. Three seconds later kill the stores and the coordinator, and wait 11 s. Its writes and its reads get 503 after 9 s:
"the tenant's writer hasn't heard of the latest migrations yet". Its neighbours commit. Two runs of two. By reading, a failover does what the move does, and two hosts that each have a store and a coordinator are enough.

**Control** It commits after one `SELECT 1` between the move and the outage. With the coordinator up it commits after 1 s. 0.2.0 and 677cc5f commit at once, so this is new.

**Cause** `tenant.plan` in internal/worker/tenant/migration.go asks for a plan under 9 s old at the tenure's first SQL, and not at its start. The plan was recent when the tenure began, and for 3 s after.

**A right result** The age is counted from the start of the tenure.

**Fix** It is, or from the first SQL if the tenure began before storage had its claim. From then on `migrate add` finds the tenant open.

**Test** `TestAMovedTenantNeedsNoPlanFromAfterItsMove`.
