# A gateway can deliver an administrative call after its caller has given it up

Status: limit
Area: tenants
Severity: loss

- Symptom: A deletion, a restore or a setting takes effect after you gave it up
- Trigger: A gateway other than Paddock's proxy holds a call that can be undone and has no `Paddock-Deadline`, or any call that you cancelled seconds ago, and sends it on
- Remedy: Use the command or the Go client, or send that header. After Ctrl-C, wait 20 s. Undelete the tenant, or restore it to before the call

**Found by** a developer (a model), as the remainder of [a tester's find](paused-worker-purges-later-tenant.md).

**How it shows.** A gateway holds a purge, and its client gives up. The operator purges by another way, and uses the name again. The gateway then sends the call on, waits for the answer, and the new tenant is purged. A restore or a setting can come late in the same way.

**Cause.** The call has only the tenant's name, and its caller, as the worker sees it, is the gateway.

**What we tried.** [Asking the kernel for a hang-up](paused-worker-purges-later-tenant.md), and then [having the caller prove that it is there](healed-link-delivers-abandoned-purge.md). Those close the paths through a paused or cut-off worker, and through Paddock's proxy. They can't see past another gateway.

**Fixed for the command and the Go client**, in two steps, by developers (models).

1. They read a tenant's id before they purge it, and send that in a header. That can't cover a tenant that is already deleted, a restore or a setting. `TestALatePurgeSparesTheNamesLaterTenant` shows it.
2. Each call that changes something now has a deadline, and the worker refuses one that arrives later. The client takes the time from the worker just before, so its own clock doesn't matter. It reports an unknown outcome only once the deadline has passed.
   `TestACallThatAGatewayDeliversAfterItHasFailedIsRefused` shows it for a purge, a deletion, a restore and a setting. Any HTTP client may send the same header.

We chose a deadline over a version of the state. Each kind of call would need its own version, and the right to read it. A restore's would be the txid, which a busy tenant changes all the time.

**Cost.** Such a call takes one more round trip. One whose outcome is unknown fails up to 5 s later. On a way that takes over 5 s the first attempt is refused, and the next get 10 s and 20 s. One that takes over 20 s fails. [Two refusals](deadlines-refuse-timely-calls.md) came of it, and are fixed.

**Why a bare call can't be fixed.** Take two runs. In one, the gateway delivers an old purge after the name was used again. In the other, it drops that purge, and the operator at that moment purges the new tenant on purpose.
The worker gets the same bytes, at the same time, from a gateway that waits for the answer. So it must run both, or refuse both.
Sparing young tenants would break programs that create and purge, and a gateway can wait longer than any age. A redirect to a dated URL would be followed by no plain `curl`.

**Calls that nothing can undo are refused without a deadline,** from level 4: a purge, an accepted loss, a removal that accepts one, a new retention and the finish of an upgrade. `TestACallThatNothingCanUndoNeedsADeadline` shows it.
A review (by a model) tried the rule on every call that destroys or replaces something. That breaks each program which deletes or restores by bare HTTP, to guard calls that `undelete` or another restore undoes.
Its client also sent a deadline by its own clock whenever the cluster's was hidden or in doubt, which would bring back [the refusals](deadlines-refuse-timely-calls.md) of timely calls. Ours does so only after the worker has demanded one.

We weighed two narrower rules later, and built neither. One demands a deadline only for a name that has had an earlier tenant. That spares no restore and no setting, and breaks every program that creates and deletes one name again and again.
The other demands it only of a call with a gateway's header, such as `Via`. The gateway of this case adds none, and every operator's `curl` behind a load balancer would fail.

**What is left** is a limit, as a timed-out write is in etcd. A caller that is cancelled or killed doesn't wait for its deadline, so its call can still begin for those few seconds.
Uploads and bodies over 64 KiB get no deadline unless the worker demands it, since they may take any time to travel. Nor does a fix across tenants, or a call while the cluster's time is in doubt or a gateway hides `/v1/time`: an operator must be able to act then.

**Test.** The case of this name in `openbugs`, which sends a bare deletion.
