# A tenant that a backup missed was given its purged namesake's books

Status: fixed
Area: backups
Severity: leak

**Found** by an independent tester (a model), with a name that was purged and created again, and a file that storage then lost.

**Cause** A missed name kept its earlier record, whichever tenant that was of.

**Fix** An earlier record stands in only for the same id.

**Test** `TestAMissedTenantIsNotGivenItsNamesakesCopy`.
