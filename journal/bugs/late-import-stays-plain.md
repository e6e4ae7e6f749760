# A tenant that was being stored when its group was encrypted stayed plain for an hour

Status: fixed
Area: tenants
Severity: leak

An independent reviewer (a model) found it by reading the code. No release had it.

**Symptom.** An import or a fork is under way at `group encrypt`. The status says `No plain copy is left in the cluster`, and the tenant then commits in the clear for an hour, or for good if storing it took longer.

**Cause.** The sweep didn't see a tenant with no head yet, and only one more pass followed, an hour later.

**The fix.** Whoever has made a plain tenant in a group that it now knows to be encrypted starts the sweep afresh. The late pass stays, for a worker that crashed or hadn't heard.

**The test** is `TestATenantThatWasOnItsWayWhenItsGroupWasEncryptedIsConvertedAtOnce`, which failed before.
