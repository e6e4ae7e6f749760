# A backup can pair a tenant's earlier copy with an amended plan

Status: fixed
Area: backups
Severity: wrong

**Found by** a developer (a model), by reading. An independent tester (a model) showed it with a part that was down.

**How it showed.** After a rollback and an amendment, a run misses a tenant, or a part of a continuous backup is behind. A cluster that is restored from that has the corrected SQL, and a tenant with the bad version's rows.

**Cause.** A snapshot has one plan, and a tenant's progress doesn't say which version of a step it took. [The first fix](snapshot-pairs-bad-migration-with-amended-plan.md) covers only amendments during a run.

**Fix.** A step now records when it was amended, and a backup already knows up to when it has each tenant. A restore of the cluster holds each tenant that ran the step, and whose copy is older than the amendment. That tenant no longer counts the step, and refuses writes.
`migrate status` gives the txid to restore it to, or the operator keeps the first version with `--has`. No format changed.

**Cost.** If the cluster is lost within the lag after an amendment, every tenant that kept the first version is held. An amendment that release 0.4.0 made has no time, and that release drops the time when it changes the plan.

**Rejected.** With the older plan, other tenants would take the bad SQL. Leaving the copy out would lose a sound tenant, and rolling it back unasked would undo commits, since an amendment needn't follow a rollback.

**Tests.** `TestARestoreHoldsTheCopiesThatAreOlderThanAnAmendment`, for a part that is behind. The case for a missed tenant passed only if `migrate add` failed or the rows were already corrected. But `add` doesn't look at cold tenants, and a held tenant answers reads, so it still showed the old rows.
With the steps that `migrate status` prints added to it, it got the corrected ones.

**Later.** [Marks of versions](../versions.md) have replaced the times.
