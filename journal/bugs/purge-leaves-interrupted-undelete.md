# A purge left the files of an interrupted undelete

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), by killing the worker after the copy's upload.

**Cause** A creation's tombstone calls the janitor only after 6 hours, and a purge left it alone.

**Fix** A purge makes that tombstone due at once, even if it then answers 404. Its claim also ends a creation of that name that is under way.

**Test** `TestAPurgeErasesWhatADeadCreationStored`.
