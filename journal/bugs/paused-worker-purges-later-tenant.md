# A worker that woke from a pause ran an old purge, and erased the name's later tenant

Status: fixed
Area: tenants
Severity: loss

**Found by** an independent tester (a model), in 15 of 15 rounds. 0.4.0 has it too.

**How it showed.** `tenant delete --purge` went to a paused worker, and failed. The operator ran it again, and restored the tenant from a backup, as the runbook says.
The worker then resumed, read the first request from its socket, and purged the restored tenant.

An abandoned `tenant restore` or `retention` [did the like](paused-worker-runs-abandoned-restore.md).

**Cause.** An administrative call names no tenant's id, so the worker looks that up when it runs. A hang-up cancelled the call only at the listener's next look, up to a second later, and the purge took milliseconds.

**Fix.** After it has looked up the tenant, and before it changes anything, the worker asks the kernel whether the caller has hung up. If it hasn't, that tenant had the name during the call.
Every administrative call but a `GET` makes the same check at its start, and so does the proxy before it relays one. That covers late restores, revocations, settings and rollbacks.

We considered sending a lease, as SQL does. That needs a second call, which a token with only the scope `delete` may not make, and it would help no other client. A deadline would trust the clocks.

**What that missed.** A partition can [delay a hang-up](healed-link-delivers-abandoned-purge.md), or [lose it](cut-off-worker-misses-hang-up.md). Both are fixed. [A gateway that holds a call](gateway-delivers-abandoned-call.md) can now do so only with a call that can be undone.

**Cost.** A client that closes its sending half before the answer, as `nc -N` does, is now always refused. Before, it was cut off only after half a second or more.

**Test.** `TestACallThatItsCallerGaveUpSparesALaterTenant`.
