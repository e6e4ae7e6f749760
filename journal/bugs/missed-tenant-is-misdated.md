# The warning about a missed tenant gave its checkpoint's time as that of its last commit

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). An export had two rows from after the time that it gave.

**Cause** The time came from the head, and not from the log.

**Fix** It is that of the last record which changes anything.

**Test** `TestACopyThatLacksALargeCommitsFileReplacesNoSoundOne`.
