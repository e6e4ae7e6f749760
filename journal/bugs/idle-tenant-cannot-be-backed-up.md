# A tenant that had been idle for longer than the retention couldn't be backed up

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), with plain use. No release had it.

**How it showed.** If the oldest checkpoint had over 256 KiB of log, a run to a new place missed the tenant or its history, and a check condemned a sound place.

**Cause.** The check of a copy read the log that leads to each checkpoint. That of the oldest is no part of the history, so a sweep rightly deletes its file. Our tests swept only small logs, which share a file with their pages.

**Fix.** The oldest checkpoint's log isn't read. Damage in the latest one's counts against the history, and not the content.

**Test.** `TestWhateverASweepLeavesIsBackedUpWhole`.
