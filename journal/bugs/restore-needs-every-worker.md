# `restore-cluster` restores nothing while one worker is down

Status: fixed
Area: backups
Severity: outage

An independent tester (a model) found it.

**Breaks** "`restore-cluster` restores everything, at any size, and can be rerun". 0.2.0 passes, and neither the changelog nor the manual of backups names this condition.

**Shows** Start a new cluster of four workers, kill one, and run `backup restore-cluster`. It prints the admin token, exits 1 with "the change is stored, but these workers didn't answer", and has restored no tenant.
Every rerun does the same, until that worker is back or removed. The control kills none.

**Cause** The fix for revocations brought it in. `backup.Restore` returns `api.Untold(admin.Untold)` before it copies anything, on reruns too.

**Right** It restores the tenants, and names the silent worker at the end.

**Fix** The restore goes on, finishes, and warns of the silent workers. It exits 0, as 0.2.0 did: a finished restore can't be run again, so a failure would leave nothing to do.
A silent worker that is running may take the new cluster's first tokens until it reads the record, but a tenant's writer checks them again. One that is down takes none when it starts.

`TestARestoreGoesOnWithoutAWorker` shows it.
