# A repeated `init` could raise the level of a running cluster

Status: fixed
Area: cluster
Severity: outage

**Found by** a reviewer (a model), who read the code. It wasn't shown on real processes.

**Cause.** A founding that was cut off after the identity leaves a cluster that runs, with no level in its record. A later release's `init`, with that permit or a copy, then stored its own level, at which the running nodes exit.

**Fix.** A repeated founding stores no level once a worker has enrolled.

**Cost.** Such a cluster needs `paddock upgrade finish`, which asks its nodes.

**Test.** `TestAPermitRaisesNoLevelOfAClusterThatHasRun`.
