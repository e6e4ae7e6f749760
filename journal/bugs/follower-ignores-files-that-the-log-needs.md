# A follower replaced a sound copy with one that lacked a large commit's file

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). The file was missing for a few seconds. The status said that all was well, and no export worked.

**Cause** The audit went by the head, and ignored the log.

**Fix** It also follows the catalogs of the log's large commits. If a file is lacking, the earlier copy stays, and holds the lag back.

**Test** `TestACopyThatLacksALargeCommitsFileReplacesNoSoundOne`.
