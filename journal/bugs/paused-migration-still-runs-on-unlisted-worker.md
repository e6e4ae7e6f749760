# A worker that is listed as down begins a migration after its pause has succeeded

Status: fixed
Area: migrations
Severity: loss

**Found** by an independent tester (a model). One worker had lost only the coordinator. For two seconds after `migrate pause`, the cold tenants that woke there ran the paused SQL.

**Cause.** The call told only the workers that were listed as up, and succeeded whatever became of the rest.

**Fix.** A pause is [an order](../orders.md): every enrolled worker is told, and the call fails and names any that doesn't answer. So it fails while a worker is dead, though the pause is stored.

`TestAnOrderIsStoredAndFailsWhileAWorkerIsSilent` and `TestAnOrderReachesAWorkerThatIsListedAsDown` show it.
