# The new command couldn't roll back through a worker of 0.4.0

Status: fixed
Area: migrations
Severity: refusal

**Found by** an independent tester (a model), in the check of a fix. No release has it.

**How it showed.** `migrate roll-back` got `BAD_REQUEST`, and paused nothing.

**Cause.** It [notes the rollback](../versions.md) with a parameter of the pause. We had wrongly assumed that 0.4.0 ignores unknown parameters there.

**Fix.** On that refusal it sends a plain pause. Such a cluster is below level 3, where nothing is noted anyway.

**Test.** `TestARollBackPausesAtAWorkerThatKnowsNoRollbacks`.
