# The status says that all is well after requests have failed on a damaged record

Status: fixed
Area: storage
Severity: wrong

**Found** by an independent tester (a model). An undelete and a purge failed on a deleted tenant's damaged record, and pointed to the status, which named nothing.

**Cause.** Their listing failed as a whole, and the watch for damage looked only at a listing's entries.

**Fix.** After a listing has failed for damage, the watch lists the same page with the unreadable heads in it.

**Test.** `TestAHeadThatFailsAListingIsKnown`. A first test on a real bucket passed without the fix too, and was dropped.
