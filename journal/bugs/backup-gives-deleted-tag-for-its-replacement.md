# A backup gives a group's deleted tag in place of the one that replaced it

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). A backup ran just after a group's tag had been deleted and made again. Its export had the deleted tag's rows.

**Cause.** So as to offer all that it has, a backup's reader ignored every tag's end, and of two rows the earlier won.

**Fix.** The reader [resolves a name](../tag-names.md) as the cluster did at the snapshot's time. A tag that had ended by then is read only by its unique name. If the copy doesn't reach the new tag, the name is refused.

`TestAReplacedTagsNameMeansItsReplacementUnderAHoldAndInABackup` shows it.
