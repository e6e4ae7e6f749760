# After one blank listing, restore-cluster replaced a live cluster's keys

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), by running it against the live cluster. A retired key's token worked again.

**Cause** The SDK reads an empty 200, or a page of HTML, as a listing with no fields, and a missing `IsTruncated` was taken for false. The cluster then seemed to have no tenants.

**Fix** Such a reply is [asked for again](empty-listing-erases-deleted-tenant.md).

**Test** `TestOnARealServer`, in `internal/storage/s3`.
