# A `backup restore` that is cut off after its upload leaves the tenant without its limits

Status: fixed
Area: backups
Severity: minor

Found by an independent tester (a model), by reading. The content is whole.

**Promise** `backup restore` brings back "the content, limits and migrations" (docs/operating/backups.md).

**Steps** Back up a tenant that has limits of its own. Restore it through a relay that loses the answer to the upload, and run the command again.

The second run gets `ALREADY_EXISTS`. The tenant is served, with the default limits, and nothing says so. Two runs of two. By the code, one of over 10 GB then can't grow, and `--concurrent` is off.

**Control** If the answer arrives, the tenant has its limits.

**Cause** `backupRestore` (cmd/paddock/backup_restore.go) imports the file, and sets the limits in a second call.

**A right result** The limits are part of the tenant's first head, as a fork's are.

**Fix** An import takes the limits, and has them in its first head.

**Tests** `TestAnImportHasItsLimitsFromTheStart` shows the call. It still passed when a developer (a model) gave the command its second call back, so `TestARestoreThatIsCutOffAfterItsUploadLeavesTheLimits` shows the command. Each fails without its half of the fix. The finder's case no longer shows the bug.
