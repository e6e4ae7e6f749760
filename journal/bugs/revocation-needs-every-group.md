# A revocation fails while a later group of stores is down

Status: fixed
Area: access
Severity: refusal

An independent tester (a model) found it.

**Shows** With two stores of the second group down, `token revoke` takes 10 s and gets 504, "any that storage failed to list". It is stored, but no worker is told. 0.2.0 gave 204.

**Cause** The fix for revocations brought it in. It lists the workers' enrolments, and a listing asked every group, though Paddock's own names never leave the first.

**Fix** A listing of Paddock's own names asks only their group. If it fails all the same, the workers that are up are still told. It costs nothing.

`TestARevocationNeedsNoLaterGroupOfStores` shows it.
