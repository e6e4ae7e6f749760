# An open tenant would have gone on committing under a key that storage had lost

Status: fixed
Area: tenants
Severity: loss

A developer (a model) found it by reading the code, and didn't make it happen on real processes. No release had it.

**Symptom.** Two stores are lost, and the third has a tenant's head but had missed its key. The tenant serves from the key in its workers' memory, and can't be opened once it has slept. Also, the status goes on saying that no plain copy is left, though heads may have gone back.

**Cause.** Nothing looked at the keys or the groups again after an accepted loss.

**The fix.** Workers then read the records of all the keys that they hold, and store again any that has gone. Each group is swept afresh.

**The test** is `TestAnOpenTenantsKeyIsStoredAgainAfterALoss`.
