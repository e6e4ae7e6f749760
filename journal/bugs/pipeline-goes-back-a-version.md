# A pipeline could go back to an earlier version, and show a write that wasn't committed

Status: fixed
Area: transactions
Severity: wrong

**Found** by an independent tester (a model), who read the code of [R2](../confirming-reads.md#reading-an-earlier-version) and then raced the engine. It was in no release.

**How it showed** One request sent a concurrent `BEGIN`, a `SELECT`, `COMMIT` and the same `SELECT` again, while another client raised a counter. Within 2,500 commits, the second value was lower than the first.
The answer then waited only for the older version to be committed, so a failover could have taken the first value back.

**Cause** A pipeline takes a new snapshot after a concurrent transaction, and its answer rests on the last one. The first `SELECT` found that no earlier version was kept. Before it pinned the latest,
a commit kept one and was applied. The second `SELECT` then took the one that was kept. The model gives each read one version, so it couldn't show this.

**Fix** A request never takes a snapshot behind its last one. `TestAPipelineNeverGoesBackInTime` runs the race.
