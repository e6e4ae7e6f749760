# A continuous backup skipped what changed while its machine was suspended

Status: fixed
Area: backups
Severity: loss

**Found by** an independent tester (a model), by reading the code, before any release.

**How it showed.** A tenant that woke, committed and slept during the suspension was not copied until it changed again or the command was restarted. The lag went back to seconds.

**Cause.** The follower asked stores what had changed within a span that it measured by its monotonic clock, which stands still on a suspended machine. A paused process doesn't show this, since its clock goes on.

**Fix.** It also sends the cluster's time of its last proof, and the worker takes the longer span. To correct the span in the follower would have missed a suspension between two pages.

**Test.** `TestAFollowerWhoseMachineWasSuspendedIsToldOfAllThatChangedMeanwhile` in `e2e` makes the call that such a follower would. No real machine was suspended.
