# A tenant that was being stored when its group was encrypted stayed plain for an hour

Status: fixed
Area: tenants
Severity: leak

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** An import or a fork is under way at `group encrypt`. The status says `No plain copy is left in the cluster`, and the tenant then commits in the clear for an hour, or for good if storing it took longer.

**Cause.** The sweep didn't see a tenant with no head yet, and only one more pass followed, an hour later.

**The fix.** A pass counts only if every worker has first said that it knows the order, and has no creation from before it under way.
A first fix had the creator start the sweep afresh. That missed a worker that crashed or hadn't heard, and the status was wrong until the import ended.

**The tests** are `TestATenantThatWasOnItsWayWhenItsGroupWasEncryptedIsConvertedAtOnce` and `TestTheStatusWaitsForAWorkerThatHasMissedTheOrder`.
