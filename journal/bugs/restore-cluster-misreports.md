# `restore-cluster` restores a name that was misspelt in `--without`, and misreports what earlier runs did

Status: fixed
Area: backups
Severity: wrong

Independent testers (models) saw the third, and suspected the others from the code. A developer (a model) showed them on real processes.

| What showed | Cause | Fix |
|---|---|---|
| `--without acne` exits 0, and restores `acme` | Nothing checked the names | A name that the snapshot lacks is refused before anything is changed |
| A tenant that an earlier run restored is listed as left out, and isn't counted | The list went by the flags alone | The command asks the cluster for each such tenant's id. That is one call each, and the run fails if it gets no answer |
| After a run that was killed at its very end, the next says "this cluster has tenants", and advises a new cluster | The cluster kept no trace of a finished restore | The record keeps the snapshot's id, and the refusal says that its restore has finished. A run with another snapshot is told which is unfinished |

The third is still a refusal. A cluster that is in use can't tell that run from one which is meant to take it back to the snapshot, and that one must not exit 0.

**Test** `TestARestoreLeavesOutOnlyNamesThatItHasAndHasNotRestored`. Undoing any of the three fails it.
