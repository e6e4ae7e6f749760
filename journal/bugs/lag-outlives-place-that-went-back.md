# After its place went back to a copy, the status overruled the follower's true lag

Status: fixed
Area: backups
Severity: wrong

**Found** by an independent tester (a model). The status covered 20 commits of which the place had none.

**Cause** The cluster kept the later of two marks with one place's id, and a copy has that id.

**Fix** The last report counts. The old rule only hid the lag of a restarted part, which now inherits its own time.

**Test** `TestALagGoesOnlyByMarksOfOnePlaceThatHavePassed`, in which the step that demanded the old rule now demands the new one.
