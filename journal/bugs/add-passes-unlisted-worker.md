# `migrate add` succeeds while a worker that is listed as down serves the old schema

Status: fixed
Area: migrations
Severity: wrong

Found by an independent tester (a model). It takes one fault: a worker that is cut off from the coordinators, and from nothing else.

**Promise** After `add` has succeeded no request sees the old schema, except on a stuck or held tenant. If a worker doesn't confirm, `add` waits 10 s, and "then fails if any open tenant hasn't left that worker".

**Steps**

1. Start a cluster, and put a tenant on worker-1.
2. Drop the packets between worker-1 and the coordinator, until it is listed as down. It goes on serving, as it should.
3. `paddock migrate add` a migration that multiplies a value by 100, and takes about 30 s.

The command says that it waits for worker-1, and exits 0 after 11 s. Reads through all three workers then give the old value, for 11 and 26 s more in two runs of two. A deploy script has gone on by then.
By the code, many open tenants with a short migration do the same, and a migration that fails after those 10 s doesn't fail the command.

**Control** Without the cut, `add` returns only once the tenant has the migration.

**Cause** `Fleet.poll` (internal/worker/tenant/migrate/fleet.go) doesn't ask a worker that is listed as down, so its tenants aren't in `OpenWaiting`. `askWriters` (census.go) then reaches the same worker through the router, and it tells its tenant's old progress, since it has read the plan.
So the tenant isn't `unknown` either: it counts as pending, like a cold one. `follow` (cmd/paddock/migrate.go) fails only for `Unknown > 0`.

**A right result** An open tenant whose writer tells that it is still due a migration counts in `open_waiting`.

**Fix** A writer that is asked for a tenant's progress also says whether it waits, and that counts. The command adds up `open_waiting` and the silent workers of every page, not only the first. It costs nothing.

**Test** `TestTheTenantsOfAWorkerListedAsDownAreAwaited`.
