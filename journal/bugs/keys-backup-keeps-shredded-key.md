# A shredded key stayed in a bucket whose versioning was suspended

Status: fixed
Area: backups
Severity: leak

An independent tester (a model) found it in release 0.6.0.

**Symptom.** The shred and the next backup succeeded, but an earlier version still had the wrapped key.

**Cause.** Versions were looked for only if a reply's headers showed versioning, and MinIO leaves those out while it is suspended.

**The fix.** Erasing a key always lists the versions, in storage and in the keys' place. So does the probe with which a worker starts, which then tells the purges of files. That costs one listing for each key that is erased or wrapped again. A bucket that refuses the listing, and shows no versioning, is still taken to have none.

**The test** is `testVersioning`, behind a relay that hides the headers.
