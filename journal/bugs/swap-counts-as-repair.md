# After a swap of standbys, the status could say "not redundant" though nothing had failed

Status: fixed
Area: replication
Severity: minor

**Found** by the simulation, when an independent tester (a model) changed which of its requests go through a proxy.

**How it showed** A tenant woke without a standby that was only late, and took another lease to add it. Later that standby missed a record, and its copy waited behind a large one. For that moment the tenant counted as being repaired.

**Cause** A copy that waits for its turn counts as a repair only after a failure. But only a lease that began with a wake or a move was known to follow none.

**Fix** A lease that merely swaps sound standbys keeps that knowledge from the one before. `TestACopyThatWaitsItsTurnAfterASwapIsNoRepair` shows it.
