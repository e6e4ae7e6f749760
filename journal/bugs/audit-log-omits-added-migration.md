# The audit log didn't say which migration a deploy added

Status: fixed
Area: migrations
Severity: wrong

**Found by** an independent tester (a model).

**How it showed.** Each deploy's event had the folder's oldest files.

**Cause.** The fix that made a folder one call overlooked that an event keeps only the first KiB of a body.

**Fix.** Each migration that the plan lacked gets an event, which begins with `has` or `hold`. If the worker dies during the call, its event still has only the body's start.

**Tests.** `TestTheAuditLogNamesEachMigrationThatAFolderAdds`.
