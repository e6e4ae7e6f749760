# After a prune of a directory, a power cut can bring back a snapshot without its files

Status: fixed
Area: backups
Severity: loss

An independent tester (a model) found it by reading. No power cut was made to show it.

**Promise** A snapshot that is listed restores, and a prune erases a deleted tenant (docs/operating/backups.md).

**Cause** A prune deletes snapshots before their files, but `directory.Delete` (internal/backup/place.go) synced nothing. So the disk could take the deletions in any order, or lose them.

**Fix** Each deletion syncs its folder.

**Cost** One fsync for each object that is deleted, 32 at a time. Storing it took two.

**Test** `TestADeletionInADirectoryIsOnDiskWhenItReturns`, which fails without the fix.
