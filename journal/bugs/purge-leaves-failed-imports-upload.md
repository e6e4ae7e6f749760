# A purge left the late upload of an import that had failed and been repeated

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), who was trying to break [the narrower sweeps](empty-listing-erases-deleted-tenant.md). No release had it.

**Cause** A failed creation's lease lies before the next tenant's birth, and only that next creation swept it.

**Fix** A creation that replaces a tombstone which the janitor hasn't finished with leaves an ended record for the leases since the last tenant. The janitor visits that as it does a purge's. Going back to "whatever no listed record protects" would bring back the erasure of kept tenants.

**Test** `TestADeadCreationsUploadIsErasedIfItLandsAfterTheNext`.
