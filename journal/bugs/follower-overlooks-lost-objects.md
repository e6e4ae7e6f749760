# A continuous backup stayed healthy after its place had lost objects

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** `backup run` beside a follower exited with 0 for a snapshot that couldn't be restored, and the lag stayed at seconds. The author knew of part of this. If the place refused only files, the follower logged nothing, and `backup run` waited without a word.

**Cause.** Only a plain run compared the place's objects with its index.

**Fix.** Each snapshot of followers is compared too. That, or a merge that can't read a layer, deletes the claim, and the follower starts again from what is left. To list the place at every start was rejected, since that would add minutes to each restart of a large backup. Both commands now log what holds them up.

**Test.** Those in `backup/mend_test.go`.
