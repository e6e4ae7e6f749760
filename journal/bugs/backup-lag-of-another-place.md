# A continuous backup's lag could be that of other places

Status: fixed
Area: backups
Severity: wrong

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** With each part copying to a directory on its own machine, the status gave a lag of seconds, though no place could be restored. During a first copy to a new place it went by the old place's last mark.

**Cause.** Marks didn't say which place they were of.

**Fix.** A place has an id, which each mark names. The status reports a part that has another than the first.

**Test.** `TestTheStatusNamesAPartThatCopiesToAnotherPlace` in `e2e`, and `TestALagGoesOnlyByMarksOfOnePlaceThatHavePassed` in `cluster`.
