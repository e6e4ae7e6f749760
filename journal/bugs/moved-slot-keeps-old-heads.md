# A store kept the old heads of tenants that had moved to another group

Status: fixed
Area: storage
Severity: leak

**Found by** an independent tester (a model), by reading.

**How it showed.** A migration's error, which may quote a row, stayed in the files of the former group's index after the tenant's purge.

**Cause.** A store erased old heads when it saw a deletion, but not when it forgot a slot.

**Fix.** It then compacts all its heads, every 20 s while slots are leaving.

**Test.** `TestTheSettingsOfATenantThatHasMovedToAnotherGroupLeaveTheIndex`.
