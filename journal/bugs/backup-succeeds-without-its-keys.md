# A run succeeded, and copied no keys, once the object `key-place` was gone

Status: fixed
Area: backups
Severity: wrong

An independent tester (a model) found it.

**Symptom.** The status said that all was well, but no encrypted tenant could be exported or restored without `--keys`.

**Cause.** A backup with no place for keys counted on missing each tenant that needs one. That holds only for a tenant's first copy.

**The fix.** While the cluster has any key that isn't shredded, a run with no place for keys fails, and doesn't tell the cluster of a backup. A continuous backup logs an error, and its snapshots fail.

**The test** is `TestNoRunSucceedsWithoutAPlaceForTheClustersKeys`.
