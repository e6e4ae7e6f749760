# Creating a purged tenant's name again left its late upload in the bucket

Status: fixed
Area: tenants
Severity: leak

**Found** by an independent tester (a model), with an upload only 10 s late.

**Cause** The janitor's second visit hung on the tombstone, which the creation replaced.

**Fix** The visits hang on [a record of their own](upload-lands-after-purge.md).

**Test** `TestAnUploadThatLandsAfterAPurgeIsErased`.
