# A resumed fix said that it "was not started", though it had changed tenants

Status: fixed
Area: tenants
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** One of a fix's named tenants was deleted before the client resumed. The error invited the operator to run corrected SQL under a new key, and so to change the others twice.

**Cause.** The check of names ran on every call, and spoke for the fix, of which it knows nothing.

**Fix.** A call that goes on after a tenant skips the check, and names the missing one in its results. Any other says only that this call has changed none, that an earlier one may have, and to keep the key.

**Test.** `TestAResumedFixGoesOnPastATenantThatHasGone`.
