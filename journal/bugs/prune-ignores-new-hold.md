# A prune deletes snapshots under a legal hold

Status: fixed
Area: backups
Severity: loss

**Found** by an independent tester (a model). A hold was placed, and `backup prune` ran before the next backup. It exited with 0, and two of the three snapshots were gone.

**Cause.** A prune went by the holds in the place's newest snapshot or tip.

**Fix.** Every prune asks the cluster for its record first, and refuses if that is another cluster's, or is unconfirmed. `--cluster-is-gone` is the operator's word that there is none to ask. So a prune now needs the cluster and a token.

`TestAPruneKnowsTheHoldsAsOfItsStart` shows it.
