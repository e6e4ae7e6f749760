# An undelete that was killed left the janitor warning every 5 s

Status: fixed
Area: storage
Severity: minor

**Found by** an independent tester (a model), as a lead.

**How it showed.** The warnings went on until the janitor came to the tombstone, which the undelete had put off. Nothing was lost.

**Cause.** No file beneath a name was erased while its tombstone still had a tenant's content, even if a record already protected that tenant's files.

**Fix.** The erasure waits only until that record exists.

**Test.** `TestAnUndeleteThatWasKilledLeavesTheJanitorNothingToFailAt`.
