# A prune destroyed the last sound copy of a tag whose deleted tenant's record was damaged

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it.

**Symptom.** A tenant with a ten-year tag was deleted, and one bit of its record flipped before the next run. That run failed, but a prune then took both the earlier snapshot and the copy that was set aside. `restore-cluster` didn't name the tenant.

**Cause.** The prune took the tombstone for proof that the cluster had given the tag up. It didn't ask whether the run had failed to read a tenant that the cluster still keeps.

**The fix.** For each deleted tenant that the latest snapshot couldn't read, a prune spares the last copy of each tag that hasn't ended, and names it. `restore-cluster` names those tenants.

**The test** is `TestAPruneSparesTheLastCopyOfATagWhoseDeletedTenantCantBeRead`.
