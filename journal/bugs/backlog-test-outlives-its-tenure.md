# The test of a full backlog assumed that its writer stayed

Status: fixed

**Found by** CI, under the race detector with all packages side by side. `TestWhatHasAppliedIsNeverRefusedAsOverloaded` took 5.65 s in place of 0.8, and then looked up a tenant that its worker no longer had.

**Cause.** The test fills the tenure with answers that never come, and later asked the same worker for a checkpoint. A starved writer is rightly replaced, which is the likely cause, though it didn't repeat.
Both answers under test were right.

**Wrong guess.** That the writer's doubt, after 5 s of stuck answers, ends the tenure. It outlasted a wait of 7 s.

**The fix** is to the test. It now checks directly that the write applied. It requires the row after the kill whenever the checkpoint succeeded, as before, and in every run that a resend leaves exactly one.
