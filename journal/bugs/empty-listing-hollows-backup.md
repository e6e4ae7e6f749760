# One blank reply from S3 gave a hollow backup that passed its check

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model), by spoiling the listing of the heads, or of one tenant's files.

**Cause** The SDK reads an empty 200, or a page of HTML, as a listing with no fields, and a missing `IsTruncated` was taken for false.

**Fix** Such a reply is [asked for again](empty-listing-erases-deleted-tenant.md).

**Test** `TestOnARealServer`, in `internal/storage/s3`.
