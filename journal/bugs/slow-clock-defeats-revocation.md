# A writer's slow clock defeated a revocation

Status: fixed
Area: access
Severity: leak

**Found by** an independent tester (a model).

**How it showed.** The tenant's writer was ten minutes behind. `tenant revoke` succeeded, and the identity provider's tokens of those ten minutes went on writing through every worker.

**Cause.** The epoch came from `time.Now()`, and so did that of a name's next tenant. The build with faults doesn't skew that call, so no test saw it.

**Fix.** Every [cutoff](../cutoffs.md) comes from `call.Cutoff`, which takes the latest time that the machines' votes allow. A worker that has had no vote refuses. The linter forbids `time.Now` in the files that decide endings.

**Test.** `TestAWritersWrongClockMovesNoCutoff` and `TestNoOneWrongClockPutsACutoffBeforeItsMoment`.
