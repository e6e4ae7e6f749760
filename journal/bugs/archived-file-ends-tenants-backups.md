# One archived file ends a tenant's backups for good

Status: fixed
Area: backups
Severity: outage

Found by an independent tester (a model), on a mock of S3.

**Steps** Move one of a busy tenant's files in the place to Glacier. Every later run fails with "lacks the latest of 1 tenants", though the cluster has the whole tenant.
A continuous backup's status advises restoring or deleting that tenant.

**Cause** A file was copied again only if it was missing or damaged. A 403 was an unknown error, which was taken for the tenant's own fault.

**Fix** A place's lasting refusal of an object is now `s3.ErrRefused`, and [counts as a loss](../unreadable-backups.md) of that object.

`TestARunCopiesAgainWhatThePlaceWontGiveAtOnce` and `TestAFollowerGoesOnWithATenantWhoseOldFileIsRefused` show it.
