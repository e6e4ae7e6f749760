# A drain of a dead worker never returned while the coordinators were down

Status: fixed
Area: operations
Severity: minor

**Found by** an independent tester (a model), by reading.

**How it showed.** The call waited until its caller left.

**Cause.** Only the view said that a worker was down, and that stands still without coordinators.

**Fix.** Without them, a worker that can't be reached counts as down.

**Test.** `TestADrainOfADeadWorkerReturnsWhileTheCoordinatorsAreDown`.
