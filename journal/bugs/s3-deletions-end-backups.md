# On S3, enough deleted tenants made every listing and backup fail

Status: fixed
Area: storage
Severity: outage

**Found** by an independent tester (a model), with 1,800 deleted tenants and 100 ms for each read.

**Cause** A listing read heads until it had enough live ones, Paddock's own records included, within 9 s. Each retry started from the same place.

**Fix** A page's cost goes by its limit alone: it has tombstones, skips Paddock's own names unread, and ends by a cursor. The API's page may be short. The list for backups ends at an empty page, so it carries the tombstones: an earlier release's command then goes on past them, where an empty page would have ended its snapshot early.

**Test** `TestAListingGetsPastAnyNumberOfDeletedTenants`, and `TestOnARealServer`, in `internal/storage/s3`.

**Review** An independent tester (a model) finds the contract's `listing` rightly replaced, and as strict: tombstones are now part of the interface, and it checks every entry's head and doubt, and each page's size.
